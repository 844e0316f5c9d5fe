package dev.waybill.function;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;

/**
 * The parameters of an overload: {@code types}, then between {@code minimumUntyped} and {@code
 * maximumUntyped} arguments of any type. A DECIMAL parameter accepts any precision and scale.
 */
public record Signature(List<Type> types, int minimumUntyped, int maximumUntyped) {
  /** The parameter type for any DECIMAL. */
  public static final Type DECIMAL = Type.ofDecimal(Type.MAX_DECIMAL_PRECISION, 0);

  /** The parameter types for any nested value of a kind. */
  public static final Type LIST = new ListType(Type.INTEGER);

  public static final Type MAP = new MapType(Type.INTEGER, Type.INTEGER);
  public static final Type STRUCT = new StructType(List.of(new Field("", Type.INTEGER)));

  public static final List<Type> INTEGER_TYPES =
      List.of(Type.BIGINT, Type.INTEGER, Type.SMALLINT, Type.TINYINT);
  public static final List<Type> FLOATING_POINT_TYPES = List.of(Type.DOUBLE, Type.REAL);
  public static final List<Type> TIMESTAMP_TYPES = List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ);

  /** The cost of arguments that have no implicit conversion. */
  static final int NO_MATCH = Integer.MAX_VALUE;

  private static final int INTEGER_LITERAL_COST = 10;
  private static final int STRING_LITERAL_COST = 20;
  private static final int WIDENING_COST = 100;
  private static final int INVALID_LITERAL_COST = 1000;

  public static Signature of(Type... types) {
    return new Signature(List.of(types), 0, 0);
  }

  public static Signature ofUntyped(int count) {
    return new Signature(List.of(), count, count);
  }

  /** Returns the signature of a LIST or MAP and one value of any type. */
  public static Signature ofSearch(Type collectionType) {
    return new Signature(List.of(collectionType), 1, 1);
  }

  /** Returns a signature with at least {@code minimumUntyped} arguments after {@code types}. */
  public static Signature ofVariadic(int minimumUntyped, Type... types) {
    return new Signature(List.of(types), minimumUntyped, Integer.MAX_VALUE);
  }

  /** Returns the cost of the implicit casts of {@code arguments}. The cheapest overload is used. */
  int computeCost(List<Expression> arguments) {
    if (!acceptsCount(arguments.size())) {
      return NO_MATCH;
    }
    long cost = 0;
    for (int index = 0; index < types.size(); index++) {
      cost += computeCastCost(arguments.get(index), types.get(index));
    }
    return (int) Math.min(cost, NO_MATCH);
  }

  /** Returns whether {@code arguments} need no cast. */
  boolean matchesExactly(List<Expression> arguments) {
    boolean matches = acceptsCount(arguments.size());
    for (int index = 0; matches && index < types.size(); index++) {
      matches = arguments.get(index).type().kind() == types.get(index).kind();
    }
    return matches;
  }

  /** Makes each numeric parameter a number if this overload takes a number in its position. */
  List<Expression> convertParameters(List<Expression> arguments) {
    List<Expression> converted = new ArrayList<>(arguments);
    for (int index = 0; index < types.size(); index++) {
      converted.set(
          index, NumericParameters.convertForTarget(arguments.get(index), types.get(index)));
    }
    return converted;
  }

  List<Expression> coerceArguments(List<Expression> arguments) {
    List<Expression> coerced = new ArrayList<>(arguments);
    for (int index = 0; index < types.size(); index++) {
      Expression argument = arguments.get(index);
      Type type = types.get(index);
      if (type.isDecimal()) {
        boolean isIntegerCall =
            arguments.stream().map(Expression::type).allMatch(Type::isIntegerOrHugeint);
        type = isIntegerCall ? Type.HUGEINT : argument.type().toDecimalType();
      } else if (type.isNested() && argument.type().isNested()) {
        type = argument.type();
      }
      coerced.set(
          index,
          TypeCoercion.coerce(
              type.equals(Type.TIMESTAMPTZ) ? NanosecondRange.truncateValue(argument) : argument,
              type));
    }
    return List.copyOf(coerced);
  }

  @Override
  public String toString() {
    var text = new StringJoiner(", ", "(", ")");
    types.forEach(type -> text.add(type.kind().name()));
    Collections.nCopies(minimumUntyped, "ANY").forEach(text::add);
    return (maximumUntyped > minimumUntyped ? text.add("...") : text).toString();
  }

  private boolean acceptsCount(int argumentCount) {
    int untypedCount = argumentCount - types.size();
    return untypedCount >= minimumUntyped && untypedCount <= maximumUntyped;
  }

  private static int computeCastCost(Expression argument, Type target) {
    if (TypeCoercion.isUntyped(argument)) {
      return WIDENING_COST + getPreferenceRank(target);
    }
    if (argument.type().kind() == target.kind()) {
      return 0;
    }
    if (TypeCoercion.isStringLiteral(argument) && !target.isDecimal() && !target.isNested()) {
      return isValidText((Literal) argument, target) ? STRING_LITERAL_COST : INVALID_LITERAL_COST;
    }
    if (TypeCoercion.isIntegerLiteralOf(argument, target)) {
      return INTEGER_LITERAL_COST + getPreferenceRank(target);
    }
    return TypeCoercion.canWiden(argument.type().kind(), target.kind())
        ? WIDENING_COST + getPreferenceRank(target)
        : NO_MATCH;
  }

  private static boolean isValidText(Literal text, Type target) {
    // An explicit cast rounds a fraction, and reads a number without a unit as seconds.
    boolean changesMeaning =
        target.isInteger()
            ? text.text().contains(".")
            : target.kind() == TypeKind.INTERVAL
                && TypeCoercion.coerce(text, Type.DOUBLE) instanceof Literal;
    return !changesMeaning && TypeCoercion.coerce(text, target) instanceof Literal;
  }

  private static int getPreferenceRank(Type target) {
    return switch (target.kind()) {
      case BIGINT -> 1;
      case INTEGER -> 2;
      case DOUBLE -> 4;
      case DECIMAL -> 5;
      case TIMESTAMP -> 20;
      case TIMESTAMPTZ -> 23;
      case VARBINARY -> 30;
      // NULL selects a nested overload only if no other one matches.
      case LIST, STRUCT, MAP -> 500;
      case BOOLEAN, TINYINT, SMALLINT, REAL, VARCHAR, DATE, TIME, INTERVAL, TIMESTAMP_NS -> 10;
    };
  }
}
