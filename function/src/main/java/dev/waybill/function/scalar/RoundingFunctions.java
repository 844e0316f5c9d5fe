package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.TINYINT;
import static dev.waybill.function.Signature.DECIMAL;
import static java.lang.Double.longBitsToDouble;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.math.Decimals;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.function.kernel.Words;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** Rounding, absolute value and sign. */
final class RoundingFunctions {
  /** Rounding to fewer digits than this gives 0 for every exact number. */
  private static final int MIN_DIGIT_COUNT = -Type.MAX_DECIMAL_PRECISION - 1;

  private RoundingFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    defineSignFunctions(functions);
    defineRounding(
        functions.define("ceil ceiling", "The smallest integer that is not less.").markInfallible(),
        RoundingMode.CEILING,
        Math::ceil);
    defineRounding(
        functions.define("floor", "The largest integer that is not greater.").markInfallible(),
        RoundingMode.FLOOR,
        Math::floor);
    defineDigitRounding(
        functions.define("round", "`round(x[, digits])` rounds ties away from zero."),
        RoundingMode.HALF_UP,
        Decimals::roundHalfAwayFromZero);
    defineDigitRounding(
        functions.define("round_even roundbankers", "Like `round`, but ties go to the even digit."),
        RoundingMode.HALF_EVEN,
        Math::rint);
    defineDigitRounding(
        functions.define("trunc truncate", "`trunc(x[, digits])` rounds toward zero."),
        RoundingMode.DOWN,
        value -> value < 0 ? Math.ceil(value) : Math.floor(value));
  }

  private static void defineSignFunctions(FunctionSet functions) {
    ScalarFunction abs =
        functions
            .define(CoreFunction.ABS, "abs @", "The absolute value.")
            .failOnlyIf(call -> call.type().isInteger());
    ScalarFunction sign = functions.define("sign", "-1, 0 or 1.").markInfallible();
    for (Type type : Signature.INTEGER_TYPES) {
      abs.addWords(
          Signature.of(type), type, (value, _) -> Words.checkRange(type, Math.absExact(value)));
    }
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      abs.addWords(Signature.of(type), type, (bits, _) -> bits & Long.MAX_VALUE);
    }
    abs.addKernel(
        Signature.of(DECIMAL),
        arguments -> abs.createCall(arguments, arguments.getFirst().type()),
        call ->
            call.type().getPhysicalType() == PhysicalType.LONG
                ? new WordKernel(call, (value, _) -> Math.abs(value))
                : new RowKernel(call, true, row -> row.setDecimal(row.getDecimal(0).abs())));
    sign.addRows(
        Signature.of(DOUBLE), TINYINT, row -> row.setLong((long) Math.signum(row.getDouble(0))));
  }

  private static void defineRounding(
      ScalarFunction function, RoundingMode mode, DoubleUnaryOperator roundToInteger) {
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      function.addWords(
          Signature.of(type),
          type,
          (bits, _) ->
              Words.encodeDouble(type, roundToInteger.applyAsDouble(longBitsToDouble(bits))));
    }
    function.addRows(
        Signature.of(DECIMAL),
        arguments -> bindDecimal(function, mode, arguments),
        row -> roundExactNumber(row, mode));
  }

  private static void defineDigitRounding(
      ScalarFunction function, RoundingMode mode, DoubleUnaryOperator roundToInteger) {
    defineRounding(function, mode, roundToInteger);
    function.failOnlyIf(call -> !call.type().isFloatingPoint() && call.arguments().size() > 1);
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      function.addWords(
          Signature.of(type, INTEGER),
          type,
          (bits, digitCount) ->
              Words.encodeDouble(
                  type, roundDouble(longBitsToDouble(bits), digitCount, roundToInteger)));
    }
    for (Type type : Signature.INTEGER_TYPES) {
      function
          .addMacro(Signature.of(type), List::getFirst)
          .addRows(Signature.of(type, INTEGER), type, row -> roundExactNumber(row, mode));
    }
    function.addRows(
        Signature.of(DECIMAL, INTEGER),
        arguments -> bindDecimal(function, mode, arguments),
        row -> roundExactNumber(row, mode));
  }

  private static Expression bindDecimal(
      ScalarFunction function, RoundingMode mode, List<Expression> arguments) {
    long digitCount = 0;
    boolean isCast = mode == RoundingMode.HALF_UP;
    if (arguments.size() > 1) {
      if (!(ConstantFolder.foldConstants(arguments.get(1)) instanceof Literal digits)) {
        throw new WaybillException(
            ErrorCode.UNSUPPORTED_FEATURE,
            "The digit count of %s must be constant for a DECIMAL value"
                .formatted(function.getNames().getFirst()));
      }
      digitCount = digits.low();
      isCast &= !digits.isNull() && digitCount >= 0;
    }
    Type source = arguments.getFirst().type();
    Type type =
        source.scale() == 0
            ? source
            : Type.ofDecimal(source.precision(), Math.clamp(digitCount, 0, source.scale()));
    return isCast
        ? SpecialForms.createCast(arguments.getFirst(), type)
        : function.createCall(arguments, type);
  }

  private static void roundExactNumber(Row row, RoundingMode mode) {
    long digitCount = row.getArgumentCount() > 1 ? row.getLong(1) : 0;
    BigDecimal value = row.getDecimal(0);
    row.setDecimal(value.setScale(Math.clamp(digitCount, MIN_DIGIT_COUNT, value.scale()), mode));
  }

  private static double roundDouble(
      double value, long digitCount, DoubleUnaryOperator roundToInteger) {
    long exponent = Math.abs(digitCount);
    double factor =
        exponent <= Type.MAX_DECIMAL_PRECISION
            ? Decimals.getDoublePowerOfTen((int) exponent)
            : StrictMath.pow(10, (double) exponent);
    if (digitCount < 0 && Double.isFinite(value)) {
      return Double.isFinite(factor) ? roundToInteger.applyAsDouble(value / factor) * factor : 0;
    }
    double rounded = roundToInteger.applyAsDouble(value * factor) / factor;
    return Double.isFinite(rounded) ? rounded : value;
  }
}
