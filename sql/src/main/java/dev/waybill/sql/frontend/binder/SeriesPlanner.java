package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Unnest;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.parser.SqlLimits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans an arithmetic series as a few constant segments, whose rows a worker generates. */
final class SeriesPlanner {
  private static final long SEGMENT_ROW_COUNT = 1L << 30;
  private static final long MIN_SEGMENT_ROW_COUNT = 1 << 20;

  /** Lets several tasks share a series that a Python function reads. */
  private static final int TARGET_SEGMENT_COUNT = 1 << 10;

  private static final int MAX_SEGMENT_COUNT = 1 << 16;

  private record Series(Literal start, long increment, long rowCount) {}

  private final ColumnFactory columnFactory;
  private final IdentityHashMap<PlanNode, Series> seriesByPlan = new IdentityHashMap<>();

  SeriesPlanner(ColumnFactory columnFactory) {
    this.columnFactory = columnFactory;
  }

  /** Returns null if the series fits one batch, or if {@code step} has months. */
  @Nullable PlanNode planLongSeries(
      Literal start, long stop, Literal step, boolean includesStop, Column output) {
    BigInteger increment = BigInteger.valueOf(step.low());
    if (step.getValue() instanceof Interval interval) {
      if (interval.months() != 0) {
        return null;
      }
      increment =
          increment.add(
              BigInteger.valueOf(interval.days())
                  .multiply(BigInteger.valueOf(Interval.MICROS_PER_DAY)));
    }
    BigInteger lastIndex =
        BigInteger.valueOf(stop)
            .subtract(BigInteger.valueOf(start.low()))
            .subtract(BigInteger.valueOf(includesStop ? 0 : increment.signum()))
            .divide(increment);
    if (lastIndex.compareTo(BigInteger.valueOf(Batch.MAX_ROW_COUNT)) < 0) {
      return null;
    }
    return planSegments(
        start,
        increment.longValueExact(),
        lastIndex.min(BigInteger.valueOf(Long.MAX_VALUE - 1)).longValue() + 1,
        output);
  }

  /**
   * Generates only the first {@code rowCount} rows if {@code plan} is a projection of a series and
   * {@code key} is the order of that series. Any other plan keeps its rows.
   */
  PlanNode truncateSeries(PlanNode plan, SortKey key, long rowCount) {
    Series series = seriesByPlan.get(plan);
    if (series != null) {
      return key.isDescending() == (series.increment() < 0) && rowCount < series.rowCount()
          ? planSegments(series.start(), series.increment(), rowCount, key.column())
          : plan;
    }
    if (plan instanceof Project(PlanNode input, List<Expression> values, List<Column> outputs)
        && values.get(outputs.indexOf(key.column())) instanceof Column column
        && input.outputs().contains(column)) {
      var inputKey = new SortKey(column, key.isDescending(), key.isNullsFirst());
      return new Project(truncateSeries(input, inputKey, rowCount), values, outputs);
    }
    return plan;
  }

  private PlanNode planSegments(Literal start, long increment, long rowCount, Column output) {
    // The offset of a row within its segment must not overflow.
    long segmentRowCount =
        Math.min(
            Math.clamp(rowCount / TARGET_SEGMENT_COUNT, MIN_SEGMENT_ROW_COUNT, SEGMENT_ROW_COUNT),
            Long.MAX_VALUE / Math.abs(increment));
    SqlLimits.checkLimit(
        "length of a series, in units of 2^30 rows,",
        rowCount / SEGMENT_ROW_COUNT,
        MAX_SEGMENT_COUNT);
    List<List<Literal>> segments = new ArrayList<>();
    for (long row = 0; row < rowCount; row += segmentRowCount) {
      segments.add(
          List.of(
              new Literal(start.type(), false, 0, start.low() + row * increment, ""),
              Literal.of(Type.BIGINT, Math.min(segmentRowCount, rowCount - row))));
    }
    Column first = columnFactory.createColumn(start.type());
    Column length = columnFactory.createColumn(Type.BIGINT);
    Column index = columnFactory.createColumn(Type.BIGINT);
    var rows =
        new Unnest(
            new ConstantRows(segments, List.of(first, length)),
            List.of(first),
            List.of(length),
            List.of(index),
            null,
            /* isOuter= */ false);
    Expression offset =
        markInRange(FunctionRegistry.resolveCall("*", index, Literal.of(Type.BIGINT, increment)));
    if (!start.type().isNumeric()) {
      offset = markInRange(FunctionRegistry.resolveCall("to_microseconds", offset));
    }
    var plan =
        new Project(
            rows,
            List.of(markInRange(FunctionRegistry.resolveCall("+", first, offset))),
            List.of(output));
    seriesByPlan.put(plan, new Series(start, increment, rowCount));
    return plan;
  }

  static Expression markInRange(Expression call) {
    return new SpecialForm(SpecialForm.Form.IN_RANGE, List.of(call), call.type());
  }
}
