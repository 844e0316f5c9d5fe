package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.REAL;
import static dev.waybill.common.type.Type.SMALLINT;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.TINYINT;
import static dev.waybill.common.type.Type.VARBINARY;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.TypeCoercion.isUntyped;
import static dev.waybill.function.spark.SparkKernels.callKernel;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.NestedCoercion;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.cast.Casts;
import dev.waybill.function.dialect.FieldMatching;
import dev.waybill.function.time.SparkDateTimes;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import java.time.ZoneId;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Lowers Spark's casts. It uses the engine's own cast wherever that has the same results, because
 * the optimizer understands it.
 */
record SparkCasts(ZoneId zone, ErrorMode mode, FieldMatching matching) {
  SparkCasts(ZoneId zone, ErrorMode mode) {
    this(zone, mode, FieldMatching.BY_INDEX);
  }

  static void defineCalls(CallTable table) {
    for (Type type :
        List.of(
            BOOLEAN,
            TINYINT,
            SMALLINT,
            INTEGER,
            BIGINT,
            REAL,
            DOUBLE,
            Type.ofDecimal(10, 0),
            VARCHAR,
            VARBINARY,
            DATE,
            TIMESTAMPTZ)) {
      table.define(
          type.isDecimal() ? "decimal" : SparkTypes.formatType(type),
          1,
          1,
          call -> call.dialect().createCast(call.get(0), type));
    }
  }

  /** The result is never a literal, so its type is fixed. */
  Expression createExplicitCast(Expression value, Type target) {
    Expression result =
        convertValue(
            target.equals(TIMESTAMP) ? NanosecondRange.truncateValue(value) : value, target);
    return result instanceof Literal || NestedCoercion.hasUntypedPart(result)
        ? new SpecialForm(SpecialForm.Form.CAST, List.of(result), target)
        : result;
  }

  Expression convertValue(Expression value, Type target) {
    Type source = value.type();
    if (source.equals(target)) {
      return value;
    } else if (isUntyped(value)) {
      return SpecialForms.createCast(value, target);
    } else if (source.equals(Type.JSON) || source.equals(Type.TIMESTAMP_NS)) {
      return convertValue(
          SpecialForms.createExplicitCast(value, source.equals(Type.JSON) ? VARCHAR : TIMESTAMP),
          target);
    } else if (target.equals(Type.JSON) || target.equals(Type.TIMESTAMP_NS)) {
      return castNatively(
          convertValue(value, target.equals(Type.TIMESTAMP_NS) ? TIMESTAMP : VARCHAR), target);
    } else if (!SparkTypes.canCast(source, target, mode)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot cast %s to %s"
              .formatted(SparkTypes.formatType(source), SparkTypes.formatType(target)));
    } else if (target.isNested()) {
      Expression result =
          new SparkCasts(zone, mode, matching.enterType(target)).convertNested(value, target);
      return mode == ErrorMode.TRY && target instanceof MapType
          ? Closures.createTry(result)
          : result;
    } else if (hasNativeCast(source, target)) {
      return castNatively(value, target);
    } else if (source.equals(TIMESTAMPTZ) && target.equals(DATE)) {
      return new Call(
          CoreFunction.LOCAL_DATE, List.of(value, Literal.of(VARCHAR, zone.getId())), DATE);
    }
    boolean usesZone = source.containsType(TIMESTAMPTZ::equals) || target.equals(TIMESTAMPTZ);
    return callKernel(
        mode == ErrorMode.LEGACY ? "legacy_cast" : "cast",
        getFailureMode(source, target),
        target,
        usesZone ? List.of(value, Literal.of(VARCHAR, zone.getId())) : List.of(value));
  }

  /** Returns a struct of {@code fields} that is NULL where {@code source} is. */
  static Expression rebuildStruct(Expression source, List<Expression> fields, Type type) {
    var row = new Call(CoreFunction.ROW, fields, type);
    return Expressions.isCall(source, CoreFunction.ROW)
        ? row
        : new SpecialForm(
            SpecialForm.Form.CASE,
            List.of(
                new Call(CoreFunction.IS_NULL, List.of(source), BOOLEAN),
                Literal.of(type, null),
                row),
            type);
  }

  static Expression selectField(Expression struct, int index) {
    return Expressions.isCall(struct, CoreFunction.ROW)
        ? struct.arguments().get(index)
        : FunctionRegistry.resolveCall(
            CoreFunction.STRUCT_FIELD, struct, Literal.of(INTEGER, index));
  }

  /**
   * Legacy mode does not excuse a typed interval, and invalid text is a NULL calendar interval in
   * either mode.
   */
  private ErrorMode getFailureMode(Type source, Type target) {
    if (target.equals(Type.INTERVAL)) {
      return ErrorMode.TRY;
    }
    return mode == ErrorMode.LEGACY
            && (source instanceof IntervalType || target instanceof IntervalType)
        ? ErrorMode.ANSI
        : mode;
  }

  private Expression castNatively(Expression value, Type target) {
    Expression cast = SpecialForms.createCast(value, target);
    return mode == ErrorMode.ANSI
            || value.type().equals(DATE)
            || !Casts.canFail(value.type(), target)
        ? cast
        : SpecialForms.createTryCast(value, target);
  }

  private boolean hasNativeCast(Type source, Type target) {
    if (SparkTypes.isDateTime(source) && SparkTypes.isDateTime(target)) {
      return SparkDateTimes.isUtc(zone)
          || !(source.equals(TIMESTAMPTZ) || target.equals(TIMESTAMPTZ));
    } else if (source.equals(BOOLEAN)) {
      return !target.equals(TIMESTAMPTZ);
    } else if (source.isInteger() && target.isInteger()) {
      return mode != ErrorMode.LEGACY || !Casts.canFail(source, target);
    } else if (target.equals(DOUBLE)) {
      return source.isNumeric() && source.precision() <= CastKernels.MAX_EXACT_DOUBLE_DIGITS;
    }
    return (SparkTypes.isExact(source) && target.isDecimal())
        || (source.isNumeric() && target.equals(BOOLEAN))
        || (source.isInteger() && target.equals(VARCHAR));
  }

  private Expression convertNested(Expression value, Type target) {
    List<Type> children = target.getChildTypes();
    if (target instanceof StructType) {
      return rebuildStruct(
          value,
          IntStream.range(0, children.size())
              .mapToObj(index ->
                  convertValue(
                      NumericParameters.convertForTarget(
                          selectField(
                              value,
                              SparkTypes.findSourceIndex(value.type(), target, index, matching)),
                          children.get(index)),
                      children.get(index)))
              .toList(),
          target);
    } else if (target instanceof MapType) {
      List<Expression> lists =
          Expressions.isCall(value, CoreFunction.MAP)
              ? value.arguments()
              : List.of(
                  FunctionRegistry.resolveCall("map_keys", value),
                  FunctionRegistry.resolveCall("map_values", value));
      return new Call(
          CoreFunction.MAP,
          IntStream.range(0, 2)
              .mapToObj(index -> convertValue(lists.get(index), new ListType(children.get(index))))
              .toList(),
          target);
    }
    UnaryOperator<Expression> conversion = element -> convertValue(element, children.getFirst());
    return Expressions.isCall(value, CoreFunction.LIST_VALUE)
        ? new Call(
            CoreFunction.LIST_VALUE, value.arguments().stream().map(conversion).toList(), target)
        : Closures.applyToElements(Closure.Kind.LIST_TRANSFORM, value, conversion);
  }
}
