package dev.waybill.sql.cost;

import dev.waybill.common.type.Type;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Estimates joins, assuming that the smaller key domain is contained in the larger one. */
public final class JoinEstimator {
  /** Containment predicts that every row matches, but then nobody would write an anti join. */
  private static final double MIN_UNMATCHED_FRACTION = 0.1;

  /** A filter on a correlated column leaves fewer distinct values than estimated. */
  private static final double DISTINCT_COUNT_ERROR_FACTOR = 2;

  private final Estimate left;
  private final Estimate right;

  /** The columns of both inputs in the pairs that match. */
  private final Map<Column, ColumnEstimate> matchedColumns = new LinkedHashMap<>();

  private double pairSelectivity = 1;
  private double leftKeyCoverage = 1;

  private JoinEstimator(Estimate left, Estimate right, List<Expression> conditions) {
    this.left = left;
    this.right = right;
    left.columns().keySet().forEach(column -> matchedColumns.put(column, left.getColumn(column)));
    right.columns().keySet().forEach(column -> matchedColumns.put(column, right.getColumn(column)));
    List<Joins.Equality> equalities = new ArrayList<>();
    var product =
        new Estimate(left.rowCount() * right.rowCount(), Double.MAX_VALUE, matchedColumns);
    for (Expression condition : conditions) {
      Joins.Equality equality =
          Joins.matchEquality(condition, left.columns().keySet(), right.columns().keySet());
      if (equality == null) {
        pairSelectivity *= FilterEstimator.estimateSelectivity(condition, product);
      } else {
        equalities.add(equality);
      }
    }
    applyEqualities(equalities);
    if (!equalities.isEmpty()) {
      repeatMatchedRow(left, Lists.map(equalities, Joins.Equality::left), right);
      repeatMatchedRow(right, Lists.map(equalities, Joins.Equality::right), left);
    }
  }

  /** The rows of {@code other} that match a frequent key of {@code input} become as frequent. */
  private void repeatMatchedRow(Estimate input, List<Expression> keys, Estimate other) {
    double fraction =
        keys.stream()
            .mapToDouble(
                key -> ExpressionEstimator.estimateExpression(key, input).topValueFraction())
            .min()
            .orElseThrow();
    if (fraction == ExpressionEstimator.UNKNOWN_TOP_VALUE_FRACTION) {
      return;
    }
    double matchCount = Math.max(1, other.rowCount() * pairSelectivity);
    for (Column column : other.columns().keySet()) {
      matchedColumns.computeIfPresent(
          column,
          (_, estimate) ->
              estimate.withTopValueFraction(
                  Math.max(estimate.topValueFraction(), fraction / matchCount)));
    }
  }

  /** Returns an estimate with at least the columns that a join of {@code type} provides. */
  public static Estimate estimateJoin(
      JoinType type,
      Estimate left,
      Estimate right,
      List<Expression> conditions,
      Join.@Nullable Mark mark) {
    return switch (type) {
      case MARK ->
          left.withColumn(
              Objects.requireNonNull(mark).output(),
              ExpressionEstimator.createUnknown(Type.BOOLEAN, left.rowCount()));
      case INNER -> new JoinEstimator(left, right, conditions).estimateInnerJoin();
      case LEFT, FULL -> new JoinEstimator(left, right, conditions).estimateOuterJoin(type);
      case LEFT_SEMI -> new JoinEstimator(left, right, conditions).estimateSemiJoin();
      case LEFT_ANTI -> new JoinEstimator(left, right, conditions).estimateAntiJoin();
      case RIGHT, RIGHT_SEMI, RIGHT_ANTI ->
          estimateJoin(
              Joins.swapType(type), /* left= */ right, /* right= */ left, conditions, mark);
    };
  }

  /** Returns the fraction of the values of {@code probe} that occur in {@code build}. */
  public static double estimateCoverage(ColumnEstimate probe, ColumnEstimate build) {
    return build.distinctCount() / getSharedDomainSize(probe, build);
  }

  /**
   * The values that a filter leaves of the larger domain are assumed to lie in the smaller one, as
   * the selected days of a calendar do. If they are too many for that, they lie in its range, as
   * days do among those of weekly snapshots, or else they are a random part.
   */
  private static double getSharedDomainSize(ColumnEstimate first, ColumnEstimate second) {
    ColumnEstimate smaller = first.domainSize() <= second.domainSize() ? first : second;
    double distinctCount = Math.max(first.distinctCount(), second.distinctCount());
    if (distinctCount <= smaller.domainSize()) {
      return smaller.domainSize();
    }
    double largerSize = Math.max(first.domainSize(), second.domainSize());
    // An unknown range is NaN.
    double rangeSize = smaller.maximum() - smaller.minimum() + 1;
    return distinctCount <= DISTINCT_COUNT_ERROR_FACTOR * rangeSize
        ? Math.min(Math.max(rangeSize, distinctCount), largerSize)
        : largerSize;
  }

  private void applyEqualities(List<Joins.Equality> equalities) {
    double combinationCount = 1;
    double largestDomainSize = 1;
    double leftSourceRowCount = left.rowCount();
    double rightSourceRowCount = right.rowCount();
    for (Joins.Equality equality : equalities) {
      ColumnEstimate leftKey = ExpressionEstimator.estimateExpression(equality.left(), left);
      ColumnEstimate rightKey = ExpressionEstimator.estimateExpression(equality.right(), right);
      double domainSize = getSharedDomainSize(leftKey, rightKey);
      combinationCount *= domainSize;
      largestDomainSize = Math.max(largestDomainSize, domainSize);
      leftSourceRowCount = Math.max(leftSourceRowCount, leftKey.sourceRowCount());
      rightSourceRowCount = Math.max(rightSourceRowCount, rightKey.sourceRowCount());
      leftKeyCoverage *= estimateCoverage(leftKey, rightKey);
      if (!equality.isNullSafe()) {
        pairSelectivity *= (1 - leftKey.nullFraction()) * (1 - rightKey.nullFraction());
        restrictKey(equality.left(), leftKey, rightKey);
        restrictKey(equality.right(), rightKey, leftKey);
      }
    }
    // The columns of a composite key are correlated: it usually identifies a row of the smaller
    // table.
    double smallerSourceRowCount = Math.min(leftSourceRowCount, rightSourceRowCount);
    pairSelectivity /=
        Math.max(largestDomainSize, Math.min(combinationCount, smallerSourceRowCount));
  }

  private void restrictKey(Expression key, ColumnEstimate own, ColumnEstimate other) {
    if (key instanceof Column column) {
      matchedColumns.put(
          column,
          own.withNullFraction(0)
              .limitDomainSize(other.domainSize())
              .limitDistinctCount(other.distinctCount()));
    }
  }

  private double getPairCount() {
    return left.rowCount() * right.rowCount() * pairSelectivity;
  }

  private double getMatchedLeftFraction() {
    return Math.min(leftKeyCoverage, right.rowCount() * pairSelectivity);
  }

  private Estimate estimateInnerJoin() {
    return new Estimate(getPairCount(), left.maxRowCount() * right.maxRowCount(), matchedColumns);
  }

  private Estimate estimateSemiJoin() {
    left.columns()
        .forEach((column, own) ->
            matchedColumns.computeIfPresent(
                column, (_, matched) -> matched.withTopValueFraction(own.topValueFraction())));
    return new Estimate(
        left.rowCount() * getMatchedLeftFraction(), left.maxRowCount(), matchedColumns);
  }

  private Estimate estimateAntiJoin() {
    return left.withRowCount(left.rowCount() * getUnmatchedLeftFraction());
  }

  private double getUnmatchedLeftFraction() {
    return Math.max(MIN_UNMATCHED_FRACTION, 1 - getMatchedLeftFraction());
  }

  private Estimate estimateOuterJoin(JoinType type) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    left.columns().keySet().forEach(column -> columns.put(column, left.getColumn(column)));
    for (Column column : right.columns().keySet()) {
      ColumnEstimate estimate =
          right
              .getColumn(column)
              .withTopValueFraction(
                  Objects.requireNonNull(matchedColumns.get(column)).topValueFraction());
      columns.put(
          column,
          estimate.withNullFraction(Math.max(estimate.nullFraction(), getUnmatchedLeftFraction())));
    }
    double rowCount = getPairCount() + left.rowCount() * (1 - getMatchedLeftFraction());
    if (type == JoinType.FULL) {
      rowCount += Math.max(0, right.rowCount() - getPairCount());
    }
    double maxRowCount = left.maxRowCount() * right.maxRowCount() + (type == JoinType.FULL ? 1 : 0);
    return new Estimate(rowCount, maxRowCount, columns);
  }
}
