package dev.waybill.plan.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.type.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives from conditions the column ranges by which a scan skips files and row groups. */
public final class PruningRanges {
  private PruningRanges() {}

  /** Inclusive bounds that exclude NULL. A null bound is infinite. */
  public record Bounds(@Nullable Literal minimum, @Nullable Literal maximum) {
    public @Nullable Object getMinimumValue() {
      return minimum == null ? null : minimum.getValue();
    }

    public @Nullable Object getMaximumValue() {
      return maximum == null ? null : maximum.getValue();
    }

    Bounds computeUnion(Bounds other) {
      return new Bounds(
          minimum == null || other.minimum == null ? null : selectBound(minimum, other.minimum, -1),
          maximum == null || other.maximum == null ? null : selectBound(maximum, other.maximum, 1));
    }

    Bounds computeIntersection(Bounds other) {
      return new Bounds(
          selectBound(minimum, other.minimum, 1), selectBound(maximum, other.maximum, -1));
    }
  }

  private static Map<Column, Bounds> deriveBounds(Expression condition) {
    return switch (condition) {
      case Call call when call.function() instanceof ComparisonOperator operator ->
          deriveComparisonBounds(operator, call.arguments().get(0), call.arguments().get(1));
      case SpecialForm(var form, var arguments, var _) ->
          switch (form) {
            case AND -> deriveConjunctionBounds(arguments);
            case OR -> uniteBounds(arguments.stream().map(PruningRanges::deriveBounds).toList());
            case IN ->
                uniteBounds(
                    arguments.stream()
                        .skip(1)
                        .map(value ->
                            deriveComparisonBounds(
                                ComparisonOperator.EQUAL, arguments.getFirst(), value))
                        .toList());
            default -> Map.of();
          };
      case Column column -> Map.of(column, new Bounds(Literal.TRUE, Literal.TRUE));
      default -> Map.of();
    };
  }

  /** Returns bounds that hold for every row that satisfies all {@code conjuncts}. */
  public static Map<Column, Bounds> deriveConjunctionBounds(List<Expression> conjuncts) {
    Map<Column, Bounds> result = new LinkedHashMap<>();
    for (Expression conjunct : conjuncts) {
      deriveBounds(conjunct)
          .forEach((column, bounds) -> result.merge(column, bounds, Bounds::computeIntersection));
    }
    return result;
  }

  private static Map<Column, Bounds> uniteBounds(List<Map<Column, Bounds>> alternatives) {
    Map<Column, Bounds> result = new LinkedHashMap<>(alternatives.getFirst());
    for (Map<Column, Bounds> alternative : alternatives) {
      result.keySet().retainAll(alternative.keySet());
      alternative.forEach((column, bounds) ->
          result.computeIfPresent(column, (_, old) -> old.computeUnion(bounds)));
    }
    return result;
  }

  private static Map<Column, Bounds> deriveComparisonBounds(
      ComparisonOperator operator, Expression left, Expression right) {
    boolean isColumnFirst = left instanceof Column;
    if (!((isColumnFirst ? left : right) instanceof Column column)
        || !((isColumnFirst ? right : left) instanceof Literal literal)
        || literal.isNull()
        || column.type().isInterval()
        || column.type().isNested()) {
      return Map.of();
    }
    return switch (isColumnFirst ? operator : operator.getCommutator()) {
      case EQUAL -> Map.of(column, new Bounds(literal, literal));
      case LESS -> Map.of(column, new Bounds(null, findAdjacentValue(literal, -1)));
      case LESS_OR_EQUAL -> Map.of(column, new Bounds(null, literal));
      // A file's maximum may be rounded down to microseconds, and its nanoseconds must be refused.
      case GREATER ->
          Map.of(
              column,
              new Bounds(
                  List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ).contains(literal.type())
                      ? literal
                      : findAdjacentValue(literal, 1),
                  null));
      case GREATER_OR_EQUAL -> Map.of(column, new Bounds(literal, null));
      case NOT_EQUAL -> Map.of();
    };
  }

  /** Returns {@code literal} plus {@code step} units if its type is discrete, or else itself. */
  private static Literal findAdjacentValue(Literal literal, int step) {
    Type type = literal.type();
    boolean isDiscrete =
        type.isInteger()
            || List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMP_NS, Type.TIMESTAMPTZ)
                .contains(type);
    return isDiscrete && literal.low() != Long.MIN_VALUE && literal.low() != Long.MAX_VALUE
        ? new Literal(type, false, 0, literal.low() + step, "")
        : literal;
  }

  /** Returns the larger bound if {@code sign} is 1 and the smaller if -1, ignoring a null one. */
  private static @Nullable Literal selectBound(
      @Nullable Literal first, @Nullable Literal second, int sign) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return sign * compareLiterals(first, second) >= 0 ? first : second;
  }

  private static int compareLiterals(Literal first, Literal second) {
    return switch (first.type().getPhysicalType()) {
      case LONG ->
          first.type().isFloatingPoint()
              ? Double.compare(
                  Double.longBitsToDouble(first.low()), Double.longBitsToDouble(second.low()))
              : Long.compare(first.low(), second.low());
      case INT128 ->
          first.high() == second.high()
              ? Long.compareUnsigned(first.low(), second.low())
              : Long.compare(first.high(), second.high());
      case BYTES ->
          Arrays.compareUnsigned(first.text().getBytes(UTF_8), second.text().getBytes(UTF_8));
    };
  }
}
