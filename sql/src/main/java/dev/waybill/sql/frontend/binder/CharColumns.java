package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.ProjectionBuilder;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Pads Spark's CHAR(n) columns with spaces. The length belongs to a column and its aliases, not to
 * its type, so any other expression over the column is a plain string.
 */
final class CharColumns {
  private final ColumnFactory columnFactory;
  private final ColumnLineage lineage;
  private final IdentityHashMap<Column, Integer> lengthsByOrigin = new IdentityHashMap<>();

  CharColumns(ColumnFactory columnFactory, ColumnLineage lineage) {
    this.columnFactory = columnFactory;
    this.lineage = lineage;
  }

  /** Pads the columns of {@code scan} that have an entry in {@code lengthsByName}. */
  Relation padScan(Relation scan, Map<String, Integer> lengthsByName) {
    if (lengthsByName.isEmpty()) {
      return scan;
    }
    var projection = new ProjectionBuilder(scan.plan(), columnFactory);
    List<NamedColumn> columns = new ArrayList<>();
    for (NamedColumn column : scan.columns()) {
      Integer length = lengthsByName.get(column.name());
      if (length != null && column.isReadable() && column.getValue().type().equals(Type.VARCHAR)) {
        Column padded = projection.addColumn(padText(column.getValue(), length));
        lengthsByOrigin.put(padded, length);
        columns.add(NamedColumn.of(column.name(), padded));
      } else {
        columns.add(column);
      }
    }
    return new Relation(projection.build(), List.copyOf(columns), scan.ordering());
  }

  /**
   * Refuses to store a CHAR column of {@code rows} in a table whose comparisons Spark would pad.
   */
  void rejectStoredColumns(Relation rows) {
    for (NamedColumn column : rows.columns()) {
      if (isCharColumn(column.getValue())) {
        throw new WaybillException(
            ErrorCode.UNSUPPORTED_FEATURE,
            "Creating the CHAR(n) column %1$s is not supported; select rtrim(%1$s), or CAST(%1$s AS STRING) to store its trailing spaces"
                .formatted(column.name()));
      }
    }
  }

  boolean isCharColumn(Expression value) {
    return findColumnLength(value).isPresent();
  }

  /**
   * Pads the {@code operands} of a comparison to one length, if one is a CHAR column and the others
   * are either all CHAR columns or all constant strings.
   */
  List<Expression> padOperands(List<Expression> operands) {
    long columnCount = operands.stream().filter(this::isCharColumn).count();
    if (columnCount == 0 || (columnCount > 1 && columnCount < operands.size())) {
      return operands;
    }
    List<Integer> lengths =
        operands.stream()
            .flatMap(value -> findColumnLength(value).or(() -> findConstantLength(value)).stream())
            .toList();
    if (lengths.size() < operands.size()) {
      return operands;
    }
    int length = Collections.max(lengths);
    return Lists.map(
        operands,
        value ->
            findColumnLength(value).equals(Optional.of(length)) ? value : padText(value, length));
  }

  /** Applies {@link #padOperands} to {@code value} if it is a call that compares two operands. */
  Expression padComparison(Expression value) {
    return value instanceof Call call && Expressions.isComparison(call)
        ? new Call(call.function(), padOperands(call.arguments()), call.type())
        : value;
  }

  private Optional<Integer> findColumnLength(Expression value) {
    return value instanceof Column column
        ? Optional.ofNullable(lengthsByOrigin.get(lineage.findOrigin(column)))
        : Optional.empty();
  }

  private static Optional<Integer> findConstantLength(Expression value) {
    return value.type().equals(Type.VARCHAR)
            && ConstantFolder.foldConstants(value) instanceof Literal constant
        ? Optional.of(constant.text().codePointCount(0, constant.text().length()))
        : Optional.empty();
  }

  /** Unlike {@code rpad}, never truncates. */
  private static Expression padText(Expression text, int length) {
    Expression missingCount =
        resolveCall("-", Literal.of(Type.BIGINT, length), resolveCall("length", text));
    Expression spaces =
        resolveCall(
            "repeat", Literal.of(Type.VARCHAR, " "), SeriesPlanner.markInRange(missingCount));
    return ConstantFolder.foldConstants(resolveCall("||", text, spaces));
  }
}
