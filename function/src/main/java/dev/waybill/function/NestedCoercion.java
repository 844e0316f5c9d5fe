package dev.waybill.function;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.cast.NestedCasts;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/**
 * The common types of nested values. A part of a constructor that holds no typed value, as in
 * {@code []} or <code>{'a': NULL}</code>, is untyped like the keyword NULL.
 */
public final class NestedCoercion {
  /** Stands for an untyped part while a common type is resolved. */
  private static final Type UNTYPED = new StructType(List.of(new Field("$untyped", Type.BOOLEAN)));

  private NestedCoercion() {}

  public static boolean hasUntypedPart(Expression expression) {
    return expression.type().isNested() && getPartialType(expression).containsType(UNTYPED::equals);
  }

  /**
   * Returns an expression that represents child {@code index} of {@code value} in type resolution.
   */
  public static Expression describeChild(Expression value, int index) {
    if (value.type().equals(Type.VOID)) {
      return TypeCoercion.VOID_NULL;
    }
    Type partialType = getPartialType(value);
    Type type = partialType.equals(UNTYPED) ? UNTYPED : partialType.getChildTypes().get(index);
    return type.equals(UNTYPED) ? TypeCoercion.UNTYPED_NULL : new Column(0, type);
  }

  /** {@code scalarCombiner} returns the common type of two other types, or throws. */
  static Type resolveCommonType(List<Expression> expressions, BinaryOperator<Type> scalarCombiner) {
    Type type =
        expressions.stream()
            .filter(expression -> !TypeCoercion.isStringLiteral(expression))
            .map(NestedCoercion::getPartialType)
            .reduce(UNTYPED, (left, right) -> combineTypes(left, right, scalarCombiner));
    // NULL that was passed for a LIST or MAP parameter keeps that kind.
    return type.equals(UNTYPED)
        ? expressions.stream()
            .map(Expression::type)
            .filter(Type::isNested)
            .findFirst()
            .orElseThrow()
        : completeType(type, TypeCoercion.getUntypedType(expressions));
  }

  /** Applies {@code conversion} to the arguments of a constructor that has an untyped part. */
  static Expression convertArguments(
      Expression value, Type target, BiFunction<Expression, Type, Expression> conversion) {
    if (!(value instanceof Call call)
        || value.type().kind() != target.kind()
        || !hasUntypedPart(value)) {
      return value;
    }
    List<Expression> arguments = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      int index =
          target instanceof ListType
              ? 0
              : NestedCasts.findCorrespondingChild(call.type(), arguments.size(), target);
      Type type = index < 0 ? argument.type() : target.getChildTypes().get(index);
      if (call.type() instanceof StructType struct) {
        fields.add(new Field(struct.fields().get(fields.size()).name(), type));
      }
      arguments.add(
          conversion.apply(argument, target instanceof MapType ? new ListType(type) : type));
    }
    return new Call(
        call.function(),
        List.copyOf(arguments),
        fields.isEmpty() ? target : new StructType(fields));
  }

  private static Type getPartialType(Expression expression) {
    List<Expression> arguments = expression.arguments();
    if (expression.type().containsType(Type.VOID::equals)) {
      return expression.type();
    } else if (TypeCoercion.isUntyped(expression) || isUntypedCollection(expression)) {
      return UNTYPED;
    } else if (Expressions.isCall(expression, CoreFunction.LIST_VALUE)) {
      return new ListType(
          arguments.stream()
              .map(NestedCoercion::getPartialType)
              .reduce(UNTYPED, (left, right) -> combineTypes(left, right, (type, _) -> type)));
    } else if (Expressions.isCall(expression, CoreFunction.MAP)) {
      return new MapType(
          getPartialType(describeChild(arguments.getFirst(), 0)),
          getPartialType(describeChild(arguments.getLast(), 0)));
    } else if (Expressions.isCall(expression, CoreFunction.ROW)) {
      Iterator<Expression> fields = arguments.iterator();
      return NestedCasts.mapChildTypes(expression.type(), _ -> getPartialType(fields.next()));
    }
    return expression.type();
  }

  /** Returns whether {@code expression} is the keyword NULL, passed for a LIST or MAP parameter. */
  private static boolean isUntypedCollection(Expression expression) {
    return expression instanceof Literal literal
        && literal.isNull()
        && literal.type().isNested()
        && literal.type().getChildTypes().stream()
            .allMatch(TypeCoercion.UNTYPED_NULL.type()::equals);
  }

  private static Type completeType(Type type, Type defaultType) {
    return type.equals(UNTYPED)
        ? defaultType
        : NestedCasts.mapChildTypes(type, child -> completeType(child, defaultType));
  }

  private static Type combineTypes(Type left, Type right, BinaryOperator<Type> scalarCombiner) {
    if (left.equals(UNTYPED) || right.equals(UNTYPED)) {
      return left.equals(UNTYPED) ? right : left;
    } else if (left.equals(Type.VOID) || right.equals(Type.VOID)) {
      return left.equals(Type.VOID) ? right : left;
    } else if (!left.isNested() || left.kind() != right.kind()) {
      return scalarCombiner.apply(left, right);
    } else if (left instanceof StructType leftStruct && right instanceof StructType rightStruct) {
      return combineStructs(leftStruct, rightStruct, scalarCombiner);
    }
    Iterator<Type> rightChildren = right.getChildTypes().iterator();
    return NestedCasts.mapChildTypes(
        left, child -> combineTypes(child, rightChildren.next(), scalarCombiner));
  }

  /** Named structs combine to the union of their fields. */
  private static Type combineStructs(
      StructType left, StructType right, BinaryOperator<Type> scalarCombiner) {
    if ((left.isUnnamed() || right.isUnnamed()) && left.fields().size() != right.fields().size()) {
      return scalarCombiner.apply(left, right);
    }
    List<Field> fields = new ArrayList<>(left.fields());
    for (int index = 0; index < right.fields().size(); index++) {
      Field field = right.fields().get(index);
      int leftIndex = NestedCasts.findCorrespondingChild(right, index, left);
      if (leftIndex < 0) {
        fields.add(field);
      } else {
        Field leftField = fields.get(leftIndex);
        fields.set(
            leftIndex,
            new Field(
                (left.isUnnamed() ? field : leftField).name(),
                combineTypes(leftField.type(), field.type(), scalarCombiner)));
      }
    }
    return new StructType(fields);
  }
}
