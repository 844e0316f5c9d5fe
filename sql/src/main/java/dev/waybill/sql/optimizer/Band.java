package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Join;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on {@code left - right} that a join condition implies, for two integers, dates or
 * timestamps of one type. The unit is that of their representation, and an absent bound is
 * infinite.
 *
 * @param isPlain whether the condition compares a value of each input directly
 */
record Band(
    Expression left, Expression right, double lowerBound, double upperBound, boolean isPlain) {
  /** Sums of a few offsets of this size are exact as doubles. */
  private static final double MAX_OFFSET = 0x1p50;

  private static final double MICROS_PER_SECOND = 1e6;
  private static final Map<String, Double> MICROS_PER_UNIT =
      Map.of(
          "millisecond",
          1e3,
          "second",
          1e6,
          "minute",
          60e6,
          "hour",
          3600e6,
          "day",
          86_400e6,
          "week",
          604_800e6);
  private static final int MAX_MONTH_LENGTH_DEVIATION = 3;

  /** {@code value + offset}, with an error of at most {@code slack}. */
  private record Term(Expression value, double offset, double slack) {}

  /**
   * An expression that is {@code (minuend - subtrahend) / unit}, with an error of at most {@code
   * slack}.
   */
  private record Difference(Expression minuend, Expression subtrahend, double unit, double slack) {}

  /** Returns the narrowest band with two bounds that the conditions of {@code join} imply. */
  static Optional<Band> findNarrowest(Join join) {
    Map<List<Expression>, Band> bands = new LinkedHashMap<>();
    for (Expression condition : Joins.getConditions(join)) {
      Band band =
          Joins.matchEquality(condition, join.left().outputs(), join.right().outputs()) == null
              ? analyzeCondition(condition)
              : null;
      if (band != null && !Joins.readsOnly(band.left, join.left().outputs())) {
        band = band.swapSides();
      }
      if (band != null
          && Joins.readsOnly(band.left, join.left().outputs())
          && Joins.readsOnly(band.right, join.right().outputs())
          && band.hasSupportedTypes()) {
        bands.merge(List.of(band.left, band.right), band, Band::intersect);
      }
    }
    return bands.values().stream()
        .filter(band ->
            band.getWidth() >= 0
                && Math.abs(band.lowerBound) + Math.abs(band.upperBound) < MAX_OFFSET)
        .min(Comparator.comparingDouble(Band::getWidth));
  }

  double getWidth() {
    return upperBound - lowerBound;
  }

  Band swapSides() {
    return new Band(right, left, -upperBound, -lowerBound, isPlain);
  }

  private Band intersect(Band other) {
    return new Band(
        left,
        right,
        Math.max(lowerBound, other.lowerBound),
        Math.min(upperBound, other.upperBound),
        isPlain && other.isPlain);
  }

  private boolean hasSupportedTypes() {
    Type type = left.type();
    return type.equals(right.type())
        && ((type.isInteger() && type.getPhysicalType() == PhysicalType.LONG)
            || List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(type));
  }

  private static @Nullable Band analyzeCondition(Expression condition) {
    ComparisonOperator operator = ComparisonOperator.findOperator(condition);
    Comparison comparison = Comparison.match(condition);
    if (comparison != null) {
      return analyzeComparison(comparison);
    } else if (operator == null) {
      return null;
    }
    Term first = analyzeTerm(condition.arguments().getFirst());
    Term second = analyzeTerm(condition.arguments().getLast());
    return createBand(
        new Difference(first.value(), second.value(), 1, first.slack() + second.slack()),
        operator,
        second.offset() - first.offset(),
        /* isPlain= */ true);
  }

  private static @Nullable Band analyzeComparison(Comparison comparison) {
    Expression value = unwrapValue(comparison.value());
    boolean isAbsolute = Expressions.isCall(value, CoreFunction.ABS);
    Difference difference =
        analyzeDifference(isAbsolute ? unwrapValue(value.arguments().getFirst()) : value);
    if (difference == null || (isAbsolute && comparison.operator().isLowerBound())) {
      return null;
    }
    Band band =
        createBand(
            difference,
            comparison.operator(),
            convertLiteral(comparison.literal()) * difference.unit(),
            /* isPlain= */ false);
    return isAbsolute
        ? new Band(band.left, band.right, -band.upperBound, band.upperBound, /* isPlain= */ false)
        : band;
  }

  private static Band createBand(
      Difference difference, ComparisonOperator operator, double limit, boolean isPlain) {
    boolean isEquality = operator == ComparisonOperator.EQUAL;
    return new Band(
        difference.minuend(),
        difference.subtrahend(),
        isEquality || operator.isLowerBound()
            ? Math.floor(limit - difference.slack())
            : Double.NEGATIVE_INFINITY,
        isEquality || operator.isUpperBound()
            ? Math.ceil(limit + difference.slack())
            : Double.POSITIVE_INFINITY,
        isPlain);
  }

  private static @Nullable Difference analyzeDifference(Expression value) {
    List<Expression> arguments = value.arguments();
    if (Expressions.isCall(value, CoreFunction.SUBTRACT)) {
      return new Difference(arguments.getFirst(), arguments.getLast(), 1, 0);
    }
    String unit =
        !arguments.isEmpty() && arguments.getFirst() instanceof Literal literal
            ? literal.text()
            : "";
    Double unitMicros = MICROS_PER_UNIT.get(unit);
    if (Expressions.isCall(value, CoreFunction.DATE_DIFF) && unitMicros != null) {
      return new Difference(arguments.getLast(), arguments.get(1), unitMicros, unitMicros);
    }
    Difference interval =
        Expressions.isCall(value, CoreFunction.DATE_PART) && unit.equals("epoch")
            ? analyzeDifference(unwrapValue(arguments.getLast()))
            : null;
    return interval == null || !arguments.getLast().type().isInterval()
        ? null
        : new Difference(interval.minuend(), interval.subtrahend(), MICROS_PER_SECOND, 1);
  }

  private static Term analyzeTerm(Expression expression) {
    Expression sum =
        Expressions.isForm(expression, Form.IN_RANGE)
            ? expression.arguments().getFirst()
            : expression;
    boolean isAddition = Expressions.isCall(sum, CoreFunction.ADD);
    if ((isAddition || Expressions.isCall(sum, CoreFunction.SUBTRACT))
        && sum.arguments().getLast() instanceof Literal literal
        && sum.arguments().getFirst().type().equals(sum.type())) {
      double slack =
          literal.getValue() instanceof Interval interval
              ? Math.abs((double) interval.months())
                  * MAX_MONTH_LENGTH_DEVIATION
                  * Interval.MICROS_PER_DAY
              : 0;
      return new Term(
          sum.arguments().getFirst(), (isAddition ? 1 : -1) * convertLiteral(literal), slack);
    }
    return new Term(expression, 0, 0);
  }

  private static Expression unwrapValue(Expression value) {
    Expression operand = ExpressionProperties.removeWideningCast(value);
    return Expressions.isForm(operand, Form.IN_RANGE) ? operand.arguments().getFirst() : operand;
  }

  /** Returns NaN, which discards the band, unless {@code literal} is a small number or interval. */
  private static double convertLiteral(Literal literal) {
    double value =
        switch (literal.getValue()) {
          case Number number -> number.doubleValue();
          case Interval interval ->
              ((double) interval.months() * Interval.DAYS_PER_MONTH + interval.days())
                      * Interval.MICROS_PER_DAY
                  + (double) interval.micros();
          case null, default -> Double.NaN;
        };
    return Math.abs(value) < MAX_OFFSET ? value : Double.NaN;
  }
}
