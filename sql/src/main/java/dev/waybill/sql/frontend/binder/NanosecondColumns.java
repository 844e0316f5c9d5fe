package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.plan.expression.Expression;
import java.util.List;
import java.util.stream.IntStream;

/** The columns of combined rows that hold a {@link NanosecondRange choice}, and so are encoded. */
record NanosecondColumns(List<Integer> indexes) {
  /** {@code coercedRow} is any of {@code rows}, with the common types of the columns. */
  static NanosecondColumns findColumns(List<List<Expression>> rows, List<Expression> coercedRow) {
    return new NanosecondColumns(
        IntStream.range(0, coercedRow.size())
            .filter(index ->
                coercedRow.get(index).type().equals(Type.TIMESTAMP)
                    && rows.stream()
                        .anyMatch(row -> NanosecondRange.dropsNanoseconds(row.get(index))))
            .boxed()
            .toList());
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
        relation.plan(),
        IntStream.range(0, relation.columns().size())
            .mapToObj(index -> {
              NamedColumn column = relation.columns().get(index);
              return indexes.contains(index - firstIndex)
                  ? NamedColumn.of(column.name(), NanosecondRange.decodeChoice(column.getValue()))
                  : column;
            })
            .toList(),
        relation.ordering());
  }
}
