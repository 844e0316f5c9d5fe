package dev.waybill.storage.table;

import dev.waybill.common.type.PaddedColumn;
import dev.waybill.common.type.Type;
import dev.waybill.storage.scan.HivePartitions;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A VARCHAR column of numbers whose spelling a numeric type would lose: a partition column, or a
 * created table's copy of a zero-padded one.
 *
 * @param numericType the type that holds the value of every text
 * @param isZeroPadded whether some text has a leading zero before another digit
 * @param numberTexts the distinct partition values that are finite numbers, or none for a copy
 * @param missingValueTexts the distinct partition values, such as {@code null}, that mean NULL
 * @param digitCount as in {@link PaddedColumn}
 * @param isCopy whether the column is in a created table, into which any text can be inserted
 */
public record NumericTextColumn(
    String name,
    Type numericType,
    boolean isZeroPadded,
    List<String> numberTexts,
    List<String> missingValueTexts,
    int digitCount,
    boolean isCopy) {
  /** Returns such columns of {@code table}, ordered by name. */
  public static List<NumericTextColumn> findColumns(TableSnapshot table) {
    Map<String, NumericTextColumn> columns = new TreeMap<>();
    table
        .schema()
        .comparisonTypes()
        .forEach((name, type) -> columns.put(name, describeColumn(table, name, type)));
    if (table.version() != null) {
      table
          .version()
          .paddedColumns()
          .forEach(column -> columns.put(column.name(), describeCopy(column)));
    }
    return List.copyOf(columns.values());
  }

  public PaddedColumn toPaddedColumn() {
    return new PaddedColumn(name, numericType, digitCount);
  }

  /** Returns {@code number} with as many integer digits as the shortest zero-padded value. */
  public String padNumber(String number) {
    return PaddedColumn.padNumber(
        number,
        numberTexts.stream()
            .filter(PartitionTypeResolver::hasLeadingZero)
            .mapToInt(PaddedColumn::countIntegerDigits)
            .min()
            .orElse(0));
  }

  /** Returns the width to which all of {@code numberTexts} are padded integers, if there is one. */
  public static int findDigitCount(List<String> numberTexts) {
    int digitCount =
        numberTexts.stream()
            .mapToInt(PaddedColumn::countIntegerDigits)
            .min()
            .orElse(PaddedColumn.UNKNOWN_WIDTH);
    return numberTexts.stream()
            .allMatch(text ->
                text.matches("-?[0-9]+")
                    && text.equals(
                        PaddedColumn.padNumber(new BigInteger(text).toString(), digitCount)))
        ? digitCount
        : PaddedColumn.UNKNOWN_WIDTH;
  }

  private static NumericTextColumn describeCopy(PaddedColumn column) {
    return new NumericTextColumn(
        column.name(),
        column.numericType(),
        /* isZeroPadded= */ true,
        List.of(),
        List.of(),
        column.digitCount(),
        /* isCopy= */ true);
  }

  private static NumericTextColumn describeColumn(TableSnapshot table, String name, Type type) {
    if (table.schema().getPartitionFields().stream()
        .noneMatch(field -> field.name().equals(name))) {
      return describeCopy(new PaddedColumn(name, type, PaddedColumn.UNKNOWN_WIDTH));
    }
    List<String> texts =
        table
            .streamPartitionTexts(name)
            .filter(text -> HivePartitions.parseNonFiniteValue(text) == null)
            .sorted()
            .toList();
    if (table.version() != null) {
      // A catalog entry of log format 3 has no width.
      return describeCopy(new PaddedColumn(name, type, findDigitCount(texts)));
    }
    List<String> numberTexts =
        texts.stream().filter(Predicate.not(HivePartitions.MISSING_VALUE_TEXTS::contains)).toList();
    return new NumericTextColumn(
        name,
        type,
        texts.stream().anyMatch(PartitionTypeResolver::hasLeadingZero),
        numberTexts,
        texts.stream().filter(HivePartitions.MISSING_VALUE_TEXTS::contains).toList(),
        findDigitCount(numberTexts),
        /* isCopy= */ false);
  }
}
