package dev.waybill.sql.cost;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the values of scalar expressions. */
public final class ExpressionEstimator {
  /** The bytes that a string occupies in addition to its characters. */
  static final double STRING_OVERHEAD_BYTES = 8;

  private static final double DEFAULT_STRING_WIDTH = 24;

  /** A computed value may be skewed, so it is not chosen as the only key of a shuffle. */
  static final double UNKNOWN_TOP_VALUE_FRACTION = 0.25;

  private static final double SECONDS_PER_DAY = 86_400;
  private static final Map<String, Double> DAYS_PER_UNIT =
      Map.of(
          "year",
          365.25,
          "quarter",
          91.3,
          "month",
          30.4,
          "week",
          7.0,
          "day",
          1.0,
          "hour",
          1.0 / 24,
          "minute",
          1.0 / 1440);
  private static final Map<String, Integer> VALUES_PER_FIELD =
      Map.of(
          "quarter",
          4,
          "month",
          12,
          "week",
          53,
          "day",
          31,
          "hour",
          24,
          "minute",
          60,
          "dayofweek",
          7,
          "dow",
          7,
          "isodow",
          7,
          "dayofyear",
          366);

  private ExpressionEstimator() {}

  public static ColumnEstimate estimateExpression(Expression expression, Estimate input) {
    return switch (expression) {
      case Column column -> input.getColumn(column);
      case Literal literal -> estimateLiteral(literal);
      case Call call -> estimateFunction(call, input).limitDomainSize(countDateValues(call, input));
      case SpecialForm special ->
          switch (special.form()) {
            case CAST, TRY_CAST -> estimateCast(special, input);
            case CASE -> estimateAlternatives(ExpressionProperties.getCaseResults(special), input);
            case COALESCE -> estimateAlternatives(special.arguments(), input).withNullFraction(0);
            case IN_RANGE -> estimateExpression(special.arguments().getFirst(), input);
            case AND, OR, IN, PREFILTER -> createUnknown(Type.BOOLEAN, input.rowCount());
          };
    };
  }

  /** Estimates a value that is one of {@code alternatives}, each equally often. */
  static ColumnEstimate estimateAlternatives(
      List<? extends Expression> alternatives, Estimate input) {
    List<ColumnEstimate> estimates =
        Lists.map(
            new LinkedHashSet<>(alternatives),
            alternative -> estimateExpression(alternative, input));
    return mergeEstimates(
        estimates, estimates.stream().mapToDouble(ColumnEstimate::distinctCount).sum());
  }

  static ColumnEstimate mergeEstimates(List<ColumnEstimate> estimates, double distinctCount) {
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;
    double nullFraction = 0;
    double domainSize = 0;
    double sourceRowCount = 0;
    double width = 0;
    double topValueFraction = 0;
    for (ColumnEstimate estimate : estimates) {
      if (estimate.nullFraction() < 1) {
        minimum = Math.min(minimum, estimate.minimum());
        maximum = Math.max(maximum, estimate.maximum());
      }
      nullFraction += estimate.nullFraction() / estimates.size();
      domainSize = Math.max(domainSize, estimate.domainSize());
      sourceRowCount = Math.max(sourceRowCount, estimate.sourceRowCount());
      width = Math.max(width, estimate.averageWidth());
      topValueFraction =
          Math.max(topValueFraction, estimate.getLargestGroupFraction() / estimates.size());
    }
    return new ColumnEstimate(
        minimum,
        maximum,
        nullFraction,
        distinctCount,
        domainSize,
        Math.max(sourceRowCount, distinctCount),
        width,
        topValueFraction);
  }

  /** Returns the estimate of a column about which only the row count is known. */
  static ColumnEstimate createUnknown(Type type, double rowCount) {
    double distinctCount = type.equals(Type.BOOLEAN) ? 2 : rowCount;
    return new ColumnEstimate(
        Double.NaN,
        Double.NaN,
        0,
        distinctCount,
        distinctCount,
        rowCount,
        getDefaultWidth(type),
        UNKNOWN_TOP_VALUE_FRACTION);
  }

  static double getDefaultWidth(Type type) {
    return type.kind() == TypeKind.VARCHAR || type.isNested() ? DEFAULT_STRING_WIDTH : Long.BYTES;
  }

  /** Returns a boxed value on the scale of {@link ColumnEstimate#minimum}, or NaN. */
  static double convertToNumber(@Nullable Object value) {
    return switch (value) {
      case Number number -> number.doubleValue();
      case LocalDate date -> (double) date.toEpochDay();
      case LocalDateTime timestamp -> convertToNumber(timestamp.toInstant(ZoneOffset.UTC));
      case Instant instant -> instant.getEpochSecond() / SECONDS_PER_DAY;
      case Interval interval ->
          (double) interval.months() * Interval.DAYS_PER_MONTH
              + interval.days()
              + (double) interval.micros() / Interval.MICROS_PER_DAY;
      case null, default -> Double.NaN;
    };
  }

  /** Returns whether consecutive values of {@code type} differ by 1 on the scale of estimates. */
  static boolean isDiscrete(Type type) {
    return type.isInteger() || type.equals(Type.DATE);
  }

  static ColumnEstimate limitToRange(ColumnEstimate estimate, Type type) {
    return isDiscrete(type) && estimate.hasRange()
        ? estimate.limitDomainSize(estimate.maximum() - estimate.minimum() + 1)
        : estimate;
  }

  private static ColumnEstimate estimateLiteral(Literal literal) {
    double value = convertToNumber(literal.getValue());
    return new ColumnEstimate(
        value,
        value,
        literal.isNull() ? 1 : 0,
        1,
        1,
        1,
        STRING_OVERHEAD_BYTES + literal.text().length(),
        1);
  }

  private static ColumnEstimate estimateCast(SpecialForm cast, Estimate input) {
    ColumnEstimate argument = estimateExpression(cast.arguments().getFirst(), input);
    return limitToRange(argument.withAverageWidth(getDefaultWidth(cast.type())), cast.type());
  }

  private static ColumnEstimate estimateFunction(Call call, Estimate input) {
    Set<Column> columns = Expressions.findColumns(call);
    ColumnEstimate estimate =
        createUnknown(call.type(), input.rowCount()).limitDomainSize(input.getGroupCount(columns));
    if (call.function() == CoreFunction.HASH) {
      return estimate.withRange(0, Long.MAX_VALUE);
    }
    if (call.arguments().size() < 2 || !(call.arguments().getLast() instanceof Literal literal)) {
      return estimate;
    }
    double constant = convertToNumber(literal.getValue());
    if (!Double.isFinite(constant)) {
      return estimate;
    }
    return switch (call.function()) {
      case CoreFunction.ADD, CoreFunction.SUBTRACT -> {
        ColumnEstimate operand = estimateExpression(call.arguments().getFirst(), input);
        double offset = call.function() == CoreFunction.ADD ? constant : -constant;
        yield operand.withRange(operand.minimum() + offset, operand.maximum() + offset);
      }
      case CoreFunction.BAND_BIN -> estimate.withTopValueFraction(0);
      case CoreFunction.INTEGER_DIVIDE -> {
        ColumnEstimate dividend = estimateExpression(call.arguments().getFirst(), input);
        double valueCount = (dividend.maximum() - dividend.minimum()) / Math.abs(constant) + 1;
        yield Double.isFinite(valueCount) ? estimate.limitDomainSize(valueCount) : estimate;
      }
      case CoreFunction.REMAINDER -> estimate.limitDomainSize(Math.abs(constant));
      case CoreFunction.LEFT, CoreFunction.RIGHT -> limitLength(estimate, constant);
      case CoreFunction.SUBSTRING ->
          call.arguments().size() == 3 ? limitLength(estimate, constant) : estimate;
      default -> estimate;
    };
  }

  /** Assumes 4 bits of information per character, as in identifiers and codes. */
  private static ColumnEstimate limitLength(ColumnEstimate estimate, double length) {
    return length < 0 || length > DEFAULT_STRING_WIDTH
        ? estimate
        : estimate
            .limitDomainSize(Math.pow(16, length))
            .withAverageWidth(STRING_OVERHEAD_BYTES + length);
  }

  /** Returns how many values a date field or truncation has, or infinity for other calls. */
  private static double countDateValues(Call call, Estimate input) {
    if (call.function() == CoreFunction.STRFTIME || call.function() == CoreFunction.TO_CHAR) {
      // A time that is formatted for grouping rarely keeps more than its date.
      return countPeriods(call.arguments().getFirst(), 1, input);
    }
    boolean isTruncation = call.function() == CoreFunction.DATE_TRUNC;
    if ((!isTruncation && call.function() != CoreFunction.DATE_PART)
        || !(call.arguments().getFirst() instanceof Literal literal)) {
      return Double.POSITIVE_INFINITY;
    }
    String unit = literal.text().toLowerCase(Locale.ROOT);
    Integer fieldValueCount = isTruncation ? null : VALUES_PER_FIELD.get(unit);
    double valueCount = fieldValueCount == null ? Double.POSITIVE_INFINITY : fieldValueCount;
    Double unitDays = DAYS_PER_UNIT.get(unit);
    return unitDays == null
        ? valueCount
        : Math.min(valueCount, countPeriods(call.arguments().getLast(), unitDays, input));
  }

  private static double countPeriods(Expression time, double periodDays, Estimate input) {
    ColumnEstimate estimate = estimateExpression(time, input);
    return estimate.hasRange()
        ? (estimate.maximum() - estimate.minimum()) / periodDays + 1
        : Double.POSITIVE_INFINITY;
  }
}
