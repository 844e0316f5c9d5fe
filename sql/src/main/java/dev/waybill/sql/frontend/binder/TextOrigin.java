package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.PaddedColumn;
import dev.waybill.common.type.Type;
import dev.waybill.function.TypeCoercion;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.NumericTextColumn;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The sources whose values a VARCHAR expression returns unchanged. A list has the origin of its
 * elements.
 *
 * @param constants the string literals
 * @param parameters the values of statement parameters
 * @param hasOtherText whether some values come from none of the listed sources
 * @param fields the origins of the fields of a struct, or none if they are unknown
 */
record TextOrigin(
    List<NumericTextColumn> columns,
    List<String> constants,
    List<String> parameters,
    boolean hasOtherText,
    List<TextOrigin> fields) {
  static final TextOrigin NULL = new TextOrigin(List.of(), List.of(), List.of(), false);
  static final TextOrigin OTHER = new TextOrigin(List.of(), List.of(), List.of(), true);

  TextOrigin(
      List<NumericTextColumn> columns,
      List<String> constants,
      List<String> parameters,
      boolean hasOtherText) {
    this(columns, constants, parameters, hasOtherText, List.of());
  }

  static TextOrigin ofFields(List<TextOrigin> fields) {
    return new TextOrigin(List.of(), List.of(), List.of(), false, fields);
  }

  static TextOrigin mergeOrigins(List<TextOrigin> origins) {
    int fieldCount = origins.stream().mapToInt(origin -> origin.fields().size()).max().orElse(0);
    return new TextOrigin(
        collectDistinct(origins, TextOrigin::columns),
        collectDistinct(origins, TextOrigin::constants),
        collectDistinct(origins, TextOrigin::parameters),
        origins.stream().anyMatch(TextOrigin::hasOtherText),
        IntStream.range(0, fieldCount)
            .mapToObj(index -> mergeOrigins(Lists.map(origins, origin -> origin.getField(index))))
            .toList());
  }

  TextOrigin getField(int index) {
    return index < fields.size() ? fields.get(index) : OTHER;
  }

  /** Returns the width of the numbers of all sources, as in {@link PaddedColumn}. */
  int findDigitCount() {
    int digitCount = columns.getFirst().digitCount();
    List<String> numberTexts =
        Stream.of(constants, parameters, List.of("0".repeat(digitCount)))
            .flatMap(List::stream)
            .filter(Constants::isNumber)
            .toList();
    return columns.stream().allMatch(column -> column.digitCount() == digitCount)
            && NumericTextColumn.findDigitCount(numberTexts) == digitCount
        ? digitCount
        : PaddedColumn.UNKNOWN_WIDTH;
  }

  boolean hasOnlyColumns() {
    return !hasOtherText && constants.isEmpty() && parameters.isEmpty();
  }

  boolean hasOnlyParameters() {
    return !hasOtherText && constants.isEmpty() && columns.isEmpty() && !parameters.isEmpty();
  }

  List<NumericTextColumn> getPaddedColumns() {
    return Lists.filter(columns, NumericTextColumn::isZeroPadded);
  }

  /** Returns the type that holds the numbers of all {@code columns}, of which one must exist. */
  Type getNumericType() {
    return columns.stream()
        .map(NumericTextColumn::numericType)
        .reduce((left, right) -> TypeCoercion.findCommonType(left, right).orElseThrow())
        .orElseThrow();
  }

  private static <T> List<T> collectDistinct(
      List<TextOrigin> origins, Function<TextOrigin, List<T>> accessor) {
    return origins.stream().map(accessor).flatMap(List::stream).distinct().toList();
  }
}
