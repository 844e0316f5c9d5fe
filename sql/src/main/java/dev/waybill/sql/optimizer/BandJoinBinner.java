package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Map;

/**
 * Adds a key to a join on a {@link Band}: the bin that contains the left value. A right row is
 * joined with the one or two bins that its band overlaps, so each pair meets once. That divides a
 * frequent key between tasks, and lets a join without keys be shuffled.
 */
final class BandJoinBinner {
  /** One in this many right rows is repeated, and the bins have this many times too many pairs. */
  private static final long BANDS_PER_BIN = 4;

  private BandJoinBinner() {}

  static PlanNode addBins(PlanNode root, OptimizerContext context) {
    return PlanNodes.rewriteBottomUp(
        root, node -> node instanceof Join join ? rewriteJoin(join, context) : node);
  }

  private static PlanNode rewriteJoin(Join join, OptimizerContext context) {
    Band band =
        Joins.isProbeDriven(join.type()) && !PlanFailures.canFail(join)
            ? Band.findNarrowest(join).orElse(null)
            : null;
    if (band == null || !isBeneficial(join, band, context)) {
      return join;
    }
    Estimator estimator = context.estimator();
    return join.type() == JoinType.INNER
            && estimator.estimateRowCount(join.left()) < estimator.estimateRowCount(join.right())
        ? addBinKey(Joins.swapInputs(join), band.swapSides(), context.allocator())
        : addBinKey(join, band, context.allocator());
  }

  /** A hash join searches the rows of a key for a plain band, if they fit in one task. */
  private static boolean isBeneficial(Join join, Band band, OptimizerContext context) {
    List<Column> keys =
        List.copyOf(
            Expressions.findColumns(Lists.map(Joins.findEqualities(join), Joins.Equality::right)));
    return context.hasManyPairsPerRow(join)
        && (!band.isPlain()
            || (context.hasOnlyLargeBuildSides(join)
                && (keys.isEmpty() || context.hasOversizedGroup(join.right(), keys))));
  }

  private static PlanNode addBinKey(Join join, Band band, ColumnAllocator allocator) {
    long width = BANDS_PER_BIN * ((long) band.getWidth() + 1);
    Column leftBin = allocator.createColumn(Type.BIGINT);
    Column rightBin = allocator.createColumn(Type.BIGINT);
    Column firstBin = allocator.createColumn(Type.BIGINT);
    Column lastBin = allocator.createColumn(Type.BIGINT);
    PlanNode bounds =
        PlanNodes.appendColumns(
            join.right(),
            Lists.zipToMap(
                List.of(firstBin, lastBin),
                List.of(
                    computeBin(band.right(), band.lowerBound(), width),
                    computeBin(band.right(), band.upperBound(), width))));
    var secondBin =
        new SpecialForm(
            Form.CASE,
            List.of(
                Expressions.createComparison(ComparisonOperator.NOT_EQUAL, firstBin, lastBin),
                lastBin,
                Literal.of(Type.BIGINT, null)),
            Type.BIGINT);
    List<Column> columns = join.right().outputs();
    var expanded =
        new Expand(
            bounds,
            Lists.map(
                List.of(firstBin, secondBin),
                bin -> Lists.<Expression>union(columns, List.of(bin))),
            Lists.union(columns, List.of(rightBin)));
    return Joins.addKey(
        join,
        PlanNodes.appendColumns(join.left(), Map.of(leftBin, computeBin(band.left(), 0, width))),
        leftBin,
        new Filter(expanded, Expressions.createNot(Expressions.createIsNull(rightBin))),
        rightBin);
  }

  private static Expression computeBin(Expression value, double offset, long width) {
    return resolveCall(
        CoreFunction.BAND_BIN,
        value,
        Literal.of(Type.BIGINT, (long) offset),
        Literal.of(Type.BIGINT, width));
  }
}
