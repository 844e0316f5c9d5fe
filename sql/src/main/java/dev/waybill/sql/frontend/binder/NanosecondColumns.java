package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import java.util.List;
import java.util.stream.IntStream;

/** The columns of combined rows that hold a {@link NanosecondRange choice}, and so are encoded. */
record NanosecondColumns(List<Integer> indexes) {
  /** {@code coercedRows} are {@code rows} with the common types of the columns. */
  static NanosecondColumns findColumns(
      List<List<Expression>> rows, List<List<Expression>> coercedRows) {
    return new NanosecondColumns(
        IntStream.range(0, rows.getFirst().size())
            .filter(index ->
                IntStream.range(0, rows.size())
                    .anyMatch(row ->
                        requiresEncoding(
                            rows.get(row).get(index), coercedRows.get(row).get(index))))
            .boxed()
            .toList());
  }

  /**
   * Converts {@code values} to their common {@code type}. Beside a choice, the cast of a
   * TIMESTAMP_NS stays reversible.
   */
  static List<Expression> coerceColumn(List<Expression> values, Type type, Dialect dialect) {
    boolean isChoice =
        type.equals(Type.TIMESTAMP)
            && values.stream().anyMatch(value -> value.type().equals(Type.TIMESTAMP_NS))
            && values.stream().anyMatch(NanosecondRange::requiresChoice);
    return values.stream()
        .map(value ->
            isChoice && value.type().equals(Type.TIMESTAMP_NS)
                ? SpecialForms.createCast(value, type)
                : dialect.coerce(value, type))
        .toList();
  }

  private static boolean requiresEncoding(Expression value, Expression coercedValue) {
    return coercedValue.type().equals(Type.TIMESTAMP)
        && (value.type().equals(Type.TIMESTAMP_NS)
            ? NanosecondRange.isTruncation(coercedValue)
            : NanosecondRange.dropsNanoseconds(value));
  }

  List<Expression> encodeRow(List<Expression> row) {
    return IntStream.range(0, row.size())
        .mapToObj(index ->
            indexes.contains(index)
                ? NanosecondRange.convertToEpochNanoseconds(row.get(index))
                : row.get(index))
        .toList();
  }

  /** Decodes the columns of {@code relation}, in which the rows start at {@code firstIndex}. */
  Relation decodeRelation(Relation relation, int firstIndex) {
    return new Relation(
        relation.plan(), decodeColumns(relation.columns(), firstIndex), relation.ordering());
  }

  List<NamedColumn> decodeColumns(List<NamedColumn> columns, int firstIndex) {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> {
          NamedColumn column = columns.get(index);
          return indexes.contains(index - firstIndex)
              ? NamedColumn.of(column.name(), NanosecondRange.decodeChoice(column.getValue()))
              : column;
        })
        .toList();
  }
}
