package dev.waybill.function.cast;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.json.JsonSerializer;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.NestedFormatter;
import dev.waybill.function.kernel.NumberTexts;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.ValueFormatter;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CastException;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.FunctionHandle;
import dev.waybill.plan.expression.FunctionId;
import dev.waybill.plan.expression.LibraryFunction;
import dev.waybill.plan.expression.Literal;
import java.util.Arrays;
import java.util.List;

/** The conversions between types. */
public final class Casts {
  /** Names the operation in the errors of the kernels that casts share with functions. */
  private static final FunctionHandle CAST_FUNCTION =
      new LibraryFunction(
          FunctionId.ofBuiltin("cast"), /* propagatesNull= */ true, /* canFail= */ true);

  private Casts() {}

  public static boolean isSupported(Type source, Type target) {
    if (source.equals(Type.VOID) || target.equals(Type.VOID)) {
      return source.equals(Type.VOID);
    }
    if (source.isNested() && target.isNested()) {
      return NestedCasts.isSupported(source, target);
    }
    return source.kind() == target.kind()
        || (isExact(source) && target.equals(Type.NUMBER_KEY))
        || source.kind() == TypeKind.VARCHAR
        || target.kind() == TypeKind.VARCHAR
        || (isNumberOrBoolean(source) && isNumberOrBoolean(target))
        || (hasDate(source)
            && (hasDate(target)
                || (target.kind() == TypeKind.TIME && source.kind() != TypeKind.DATE)));
  }

  /** Returns whether some value of {@code source} has no conversion to {@code target}. */
  public static boolean canFail(Type source, Type target) {
    if (source.equals(target) || source.equals(Type.VOID) || target.kind() == TypeKind.VARCHAR) {
      return source.equals(Type.VARCHAR) && target.equals(Type.JSON);
    }
    if (source.isNested()) {
      return NestedCasts.canFail(source, target);
    }
    if (source.kind() == TypeKind.VARCHAR) {
      return true;
    }
    if (target.isInteger() || target.isDecimal()) {
      return source.isFloatingPoint() || !holdsExactValues(source, target);
    }
    return source.kind() == TypeKind.DATE
        || target.kind() == TypeKind.TIMESTAMP_NS
        || (source.kind() == TypeKind.DOUBLE && target.kind() == TypeKind.REAL);
  }

  /** Returns whether a vector of {@code source} is also its own cast to {@code target}. */
  public static boolean preservesEncoding(Type source, Type target) {
    if (target.isNested() || target.equals(Type.JSON) || source.equals(Type.VOID)) {
      return source.equals(target);
    }
    if (isExact(source) && (target.isInteger() || target.isDecimal())) {
      return source.scale() == target.scale()
          && source.getPhysicalType() == target.getPhysicalType()
          && !canFail(source, target);
    }
    return source.kind() == target.kind()
        || (isMicrosecondTimestamp(source) && isMicrosecondTimestamp(target))
        || (source.kind() == TypeKind.REAL && target.kind() == TypeKind.DOUBLE);
  }

  /** Returns a kernel for which an invalid value is NULL if {@code isTry}, otherwise an error. */
  public static Kernel createKernel(Expression value, Type target, boolean isTry) {
    Type source = value.type();
    Kernel conversion =
        createConversion(new Call(CAST_FUNCTION, List.of(value), target), source, target, isTry);
    // A cast of JSON raises its own errors, because the JSON value null becomes NULL.
    if (isTry || !canFail(source, target) || source.equals(Type.JSON)) {
      return conversion;
    }
    return (arguments, rowCount) -> {
      Vector result = conversion.apply(arguments, rowCount);
      boolean[] nulls = result.nulls();
      if (nulls != null && !Arrays.equals(nulls, arguments[0].nulls())) {
        for (int row = 0; row < rowCount; row++) {
          if (nulls[row] && !arguments[0].isNull(row)) {
            throw new CastException(
                "Cannot cast %s %s to %s"
                    .formatted(
                        source, ValueFormatter.describeValue(source, arguments[0], row), target),
                value,
                Literal.fromVector(source, arguments[0], row),
                target,
                "");
          }
        }
      }
      return result;
    };
  }

  static Kernel createKernel(Type source, Type target, boolean isTry) {
    return hideOperands(createKernel(new Column(0, source), target, isTry));
  }

  /**
   * Removes the operand from the cast errors of a kernel whose columns are not those of the plan.
   */
  public static Kernel hideOperands(Kernel kernel) {
    return (arguments, rowCount) -> {
      try {
        return kernel.apply(arguments, rowCount);
      } catch (CastException e) {

        throw new WaybillException(e.getCode(), e.getMessage(), e);
      }
    };
  }

  private static Kernel createConversion(Call call, Type source, Type target, boolean isTry) {
    if (preservesEncoding(source, target)) {
      return (arguments, _) -> arguments[0];
    }
    if (source.equals(Type.VOID)) {
      return new RowKernel(call, true, Row::setNull);
    }
    if (target.equals(Type.JSON)) {
      return source.equals(Type.VARCHAR)
          ? JsonCasts.createValidator(call, isTry)
          : JsonSerializer.createKernel(call);
    }
    if (source.equals(Type.JSON)) {
      return JsonCasts.createKernel(call, isTry ? JsonCasts.Mode.TRY : JsonCasts.Mode.EXACT);
    }
    if (target.equals(Type.NUMBER_KEY)) {
      return source.equals(Type.VARCHAR)
          ? new RowKernel(call, true, NumberKeys::convertText)
          : new RowKernel(
                  new Call(CAST_FUNCTION, call.arguments(), Type.VARCHAR),
                  true,
                  row ->
                      row.setString(
                          source.equals(Type.BOOLEAN)
                              ? Long.toString(row.getLong(0))
                              : row.formatArgument(0)))
              .andThen(createKernel(Type.VARCHAR, target, isTry));
    }
    if (target.isNested()) {
      return source.isNested()
          ? NestedCasts.createKernel(call, source, isTry)
          : NestedTextCasts.createKernel(call, isTry);
    }
    if (source.isNested()) {
      var formatter = new NestedFormatter(source);
      return new RowKernel(
          call,
          true,
          row -> row.setString(formatter.formatValue(row.getVector(0), row.getRowIndex())));
    }
    if (isNumberOrBoolean(source) && isNumberOrBoolean(target)) {
      return new NumericCastKernel(call);
    }
    if (target.kind() == TypeKind.VARCHAR && source.isInteger()) {
      var texts = new NumberTexts();
      return new RowKernel(call, true, row -> texts.setInteger(row, row.getLong(0)));
    } else if (target.kind() == TypeKind.VARCHAR) {
      return new RowKernel(call, true, row -> row.setString(row.formatArgument(0)));
    }
    return source.kind() == TypeKind.VARCHAR
        ? new RowKernel(
            call,
            true,
            PlainNumberCast.supportsType(target)
                ? new PlainNumberCast(target)
                : TextCasts::convertText)
        : new TemporalCastKernel(source, target);
  }

  private static boolean holdsExactValues(Type source, Type target) {
    if (source.kind() == TypeKind.BOOLEAN) {
      return target.isInteger() || target.precision() > target.scale();
    }
    Type sourceDigits = source.toDecimalType();
    Type targetDigits = target.toDecimalType();
    // Rounding can add a digit, and an integer type lacks some values of its longest length.
    boolean needsSpareDigit =
        source.scale() > target.scale() || (source.isDecimal() && target.isInteger());
    return sourceDigits.precision() - source.scale() + (needsSpareDigit ? 1 : 0)
        <= targetDigits.precision() - target.scale();
  }

  private static boolean isExact(Type type) {
    return isNumberOrBoolean(type) && !type.isFloatingPoint();
  }

  private static boolean isNumberOrBoolean(Type type) {
    return type.isNumeric() || type.kind() == TypeKind.BOOLEAN;
  }

  private static boolean isMicrosecondTimestamp(Type type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean hasDate(Type type) {
    return isMicrosecondTimestamp(type)
        || type.kind() == TypeKind.TIMESTAMP_NS
        || type.kind() == TypeKind.DATE;
  }
}
