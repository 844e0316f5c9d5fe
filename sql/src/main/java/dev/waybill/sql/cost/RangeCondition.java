package dev.waybill.sql.cost;

import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.FileFilter.BoundsCondition;
import dev.waybill.storage.table.TableSnapshot;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** States that a row is required only if {@code column} is in one of {@code ranges}. */
record RangeCondition(Column column, List<Range> ranges) {
  /** Each range is compared with the bounds of each file. */
  static final int MAX_RANGE_COUNT = 256;

  private static final Set<Type> DATE_TYPES =
      Set.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMP_NS, Type.TIMESTAMPTZ);

  /** Inclusive boxed bounds, where null is unbounded. */
  record Range(@Nullable Object low, @Nullable Object high) {
    static List<Range> ofValues(List<Object> values) {
      return Lists.map(values, value -> new Range(value, value));
    }

    /**
     * Returns the values other than NULL, or empty unless {@code expressions} are a few literals.
     */
    static Optional<List<Range>> ofLiterals(List<? extends Expression> expressions) {
      return expressions.size() <= MAX_RANGE_COUNT
              && expressions.stream().allMatch(Literal.class::isInstance)
          ? Optional.of(
              ofValues(
                  expressions.stream()
                      .flatMap(literal -> Stream.ofNullable(((Literal) literal).getValue()))
                      .toList()))
          : Optional.empty();
    }
  }

  /** Returns the condition that a comparison with a literal, or an IN list, implies. */
  static Optional<RangeCondition> ofConjunct(Expression conjunct) {
    Comparison comparison = Comparison.match(conjunct);
    if (comparison != null) {
      return Range.ofLiterals(List.of(comparison.literal()))
          .flatMap(values -> ofComparison(comparison.value(), comparison.operator(), values));
    }
    List<Expression> arguments = conjunct.arguments();
    return Expressions.isForm(conjunct, SpecialForm.Form.IN)
        ? Range.ofLiterals(arguments.subList(1, arguments.size()))
            .flatMap(values -> ofOperand(arguments.getFirst(), values))
        : Optional.empty();
  }

  /**
   * Returns a condition that holds if {@code operand operator value} does for one of {@code
   * values}.
   */
  static Optional<RangeCondition> ofComparison(
      Expression operand, ComparisonOperator operator, List<Range> values) {
    return operator == ComparisonOperator.NOT_EQUAL
        ? Optional.empty()
        : ofOperand(
            operand,
            Lists.map(
                values,
                range ->
                    new Range(
                        operator.isUpperBound() ? null : range.low(),
                        operator.isLowerBound() ? null : range.high())));
  }

  /** Returns a condition on the column of which {@code operand} is an order-preserving cast. */
  static Optional<RangeCondition> ofOperand(Expression operand, List<Range> ranges) {
    if (FunctionRegistry.canFail(operand)) {
      // Skipping a file would hide the error for its values.
      return Optional.empty();
    }
    Expression value = removeIntegerCast(operand);
    if (value instanceof Column column) {
      return column.type().isInterval() || column.type().isNested()
          ? Optional.empty()
          : Optional.of(new RangeCondition(column, ranges));
    }
    if (!Expressions.isForm(value, SpecialForm.Form.CAST)
        || !DATE_TYPES.contains(value.type())
        || !DATE_TYPES.contains(value.arguments().getFirst().type())) {
      return Optional.empty();
    }
    Expression source = value.arguments().getFirst();
    return ofOperand(source, Lists.map(ranges, range -> invertCast(range, source.type())));
  }

  /** All integers have one boxed class, and a cast between them returns its argument or NULL. */
  static Expression removeIntegerCast(Expression expression) {
    boolean isCast =
        Expressions.isForm(expression, SpecialForm.Form.CAST)
            || Expressions.isForm(expression, SpecialForm.Form.TRY_CAST);
    return isCast
            && expression.type().isInteger()
            && expression.arguments().getFirst().type().isInteger()
        ? expression.arguments().getFirst()
        : expression;
  }

  /**
   * Converts those of {@code conditions} that are on a column of the table that {@code scan} reads.
   */
  static List<BoundsCondition> toBoundsConditions(
      List<RangeCondition> conditions, Scan scan, TableSnapshot table) {
    return conditions.stream()
        .distinct()
        .map(condition ->
            new BoundsCondition(
                FilePruner.findFieldIndex(scan, condition.column(), table),
                condition::mayMatch,
                condition.listValues()))
        .filter(condition -> condition.fieldIndex() >= 0)
        .toList();
  }

  /** Returns the values of the ranges, or an empty list unless each has a single value. */
  private List<Object> listValues() {
    return ranges.stream()
            .allMatch(range -> range.low() != null && range.low().equals(range.high()))
        ? Lists.map(ranges, range -> Objects.requireNonNull(range.low()))
        : List.of();
  }

  boolean mayMatch(ColumnBounds bounds) {
    for (Range range : ranges) {
      if (bounds.mayOverlap(range.low(), range.high())) {
        return true;
      }
    }
    return false;
  }

  private static Range invertCast(Range range, Type sourceType) {
    return new Range(
        range.low() == null ? null : convertBound(range.low(), sourceType, false),
        range.high() == null ? null : convertBound(range.high(), sourceType, true));
  }

  private static Object convertBound(Object bound, Type sourceType, boolean isUpper) {
    LocalDateTime time =
        switch (bound) {
          case LocalDate date -> date.atTime(isUpper ? LocalTime.MAX : LocalTime.MIN);
          case Instant instant -> LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
          default -> (LocalDateTime) bound;
        };
    if (sourceType.equals(Type.DATE)) {
      return isUpper ? time.toLocalDate() : time.minusNanos(1).toLocalDate().plusDays(1);
    } else if (sourceType.equals(Type.TIMESTAMP_NS)) {
      // The cast rounds to microseconds.
      return time.plusNanos(isUpper ? 1000 : -1000);
    }
    return sourceType.equals(Type.TIMESTAMPTZ) ? time.toInstant(ZoneOffset.UTC) : time;
  }
}
