package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTERVAL;
import static dev.waybill.function.TypeCoercion.isUntyped;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Comparisons. After Spark's implicit casts they are the engine's own, so they prune files and
 * become join keys.
 */
final class ComparisonCalls {
  private ComparisonCalls() {}

  static void defineCalls(CallTable table) {
    table.define(
        "= == <> !=",
        2,
        2,
        call -> FunctionRegistry.resolveCall(call.name(), coerceOperands(call)));
    table.define(
        "<=> equal_null",
        2,
        2,
        call ->
            FunctionRegistry.resolveCall(CoreFunction.IS_NOT_DISTINCT_FROM, coerceOperands(call)));
    table.define(
        "< <= > >=",
        2,
        2,
        call ->
            FunctionRegistry.resolveCall(
                call.name(),
                coerceOperands(call).stream().map(ComparisonCalls::createOrderKey).toList()));
    table.define(
        "between",
        3,
        3,
        written -> {
          SparkCall call = written.convertParameters();
          return SpecialForms.createAnd(
              List.of(
                  call.dialect().resolveCall(">=", call.get(0), call.get(1)),
                  call.dialect().resolveCall("<=", call.get(0), call.get(2))));
        });
    table.define(
        "in",
        2,
        CallTable.VARIADIC,
        call -> {
          List<Expression> operands =
              convertOperands(call, call.dialect().resolveCommonType(call.arguments()));
          return operands.size() == 2
              ? FunctionRegistry.resolveCall(ComparisonOperator.EQUAL, operands)
              : SpecialForms.createIn(operands.getFirst(), operands.subList(1, operands.size()));
        });
    table.define(
        "not",
        1,
        1,
        call ->
            FunctionRegistry.resolveCall(
                CoreFunction.NOT, call.dialect().coerce(call.get(0), BOOLEAN)));
    table.define(
        "isnull", 1, 1, call -> FunctionRegistry.resolveCall(CoreFunction.IS_NULL, call.get(0)));
    table.define(
        "isnotnull", 1, 1, call -> FunctionRegistry.resolveCall("is_not_null", call.get(0)));
  }

  /**
   * Within a nested value, NULL sorts first in Spark and last in the engine, so each child gets a
   * flag.
   */
  static Expression createOrderKey(Expression value) {
    if (value.type() instanceof ListType) {
      return Closures.applyToElements(
          Closure.Kind.LIST_TRANSFORM, value, ComparisonCalls::addNullFlag);
    } else if (!(value.type() instanceof StructType)) {
      return value;
    }
    Expression key =
        FunctionRegistry.resolveCall(
            CoreFunction.ROW,
            IntStream.range(0, value.type().getChildTypes().size())
                .mapToObj(index -> addNullFlag(SparkCasts.selectField(value, index)))
                .toList());
    return SparkCasts.rebuildStruct(value, key.arguments(), key.type());
  }

  private static Expression addNullFlag(Expression value) {
    return FunctionRegistry.resolveCall(
        CoreFunction.ROW,
        FunctionRegistry.resolveCall("is_not_null", value),
        createOrderKey(value));
  }

  private static List<Expression> coerceOperands(SparkCall call) {
    return convertOperands(call, resolveType(call.convertParameters()));
  }

  private static Type resolveType(SparkCall call) {
    for (int index = 0; index < 2 && !isUntyped(call.get(0)) && !isUntyped(call.get(1)); index++) {
      Type type = call.getType(index);
      Type other = call.getType(1 - index);
      if (type.isDecimal() && other.isInteger()) {
        return SparkTypes.widenDecimals(type, SparkTypes.getOperandDecimal(call.get(1 - index)));
      } else if (!call.dialect().isAnsi() && SparkTypes.isString(type)) {
        return other.isDecimal() ? DOUBLE : other;
      } else if (!call.dialect().isAnsi() && type.equals(BOOLEAN) && other.isNumeric()) {
        return other;
      }
    }
    return call.dialect().resolveCommonType(call.arguments());
  }

  /** Returns the nanoseconds since the epoch of the instant that {@code operand} denotes. */
  private static Expression convertToEpochNanoseconds(SparkCall call, Expression operand) {
    Expression instant =
        call.dialect().coerce(NanosecondRange.truncateValue(operand), Type.TIMESTAMPTZ);
    return NanosecondRange.hasNanoseconds(operand)
        ? NanosecondRange.restoreNanoseconds(instant, operand)
        : NanosecondRange.convertToEpochNanoseconds(instant);
  }

  /**
   * Leaves a lossless widening to the engine, which narrows a literal instead of casting a column,
   * and compares nanoseconds exactly.
   */
  private static List<Expression> convertOperands(SparkCall call, Type type) {
    call.checkArguments(
        !type.containsType(child -> child instanceof MapType || child.equals(INTERVAL)));
    boolean comparesNanoseconds =
        SparkTypes.isDateTime(type)
            && call.arguments().stream().anyMatch(NanosecondRange::hasNanoseconds);
    if (comparesNanoseconds
        && type.equals(Type.TIMESTAMPTZ)
        && !call.dialect().getZone().normalized().equals(ZoneOffset.UTC)) {
      return call.arguments().stream()
          .map(operand -> convertToEpochNanoseconds(call, operand))
          .toList();
    }
    return call.convertParameters().arguments().stream()
        .map(operand ->
            (SparkTypes.isExact(type)
                        && SparkTypes.isExact(operand.type())
                        && operand.type().scale() <= type.scale())
                    || (comparesNanoseconds && SparkTypes.isDateTime(operand.type()))
                ? operand
                : call.dialect().coerce(operand, type))
        .toList();
  }
}
