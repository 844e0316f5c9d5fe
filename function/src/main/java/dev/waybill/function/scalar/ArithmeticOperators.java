package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.DOUBLE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.INTERVAL;
import static dev.waybill.common.type.Type.MAX_DECIMAL_PRECISION;
import static dev.waybill.common.type.Type.MAX_LONG_DECIMAL_PRECISION;
import static dev.waybill.common.type.Type.TIME;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.Signature.DECIMAL;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.cast.Casts;
import dev.waybill.function.kernel.ExactArithmeticKernel;
import dev.waybill.function.kernel.FloatingPointArithmeticKernel;
import dev.waybill.function.kernel.IntegerDivisionKernel;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.OffsetKernel;
import dev.waybill.function.kernel.RowFunction;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.TimeDifferenceKernel;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.function.kernel.Words;
import dev.waybill.function.time.Intervals;
import dev.waybill.function.time.Timestamps;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;

/** The arithmetic operators on numbers, dates, times and intervals. */
final class ArithmeticOperators {
  private static final Set<Type> CALENDAR_TYPES = Set.of(DATE, TIMESTAMP, Type.TIMESTAMPTZ, TIME);

  /** No date that {@code FunctionRegistry.canFail} considers overflows by this offset. */
  private static final int MAX_SHORT_OFFSET_DAYS = 1_000_000;

  private ArithmeticOperators() {}

  static void defineFunctions(FunctionSet functions) {
    ScalarFunction add =
        functions.define(
            CoreFunction.ADD, "+ add", "Addition. An integer added to a DATE counts days.");
    ScalarFunction subtract =
        functions.define(
            CoreFunction.SUBTRACT,
            "- subtract",
            "Subtraction or negation. The difference of two dates counts days.");
    ScalarFunction multiply =
        functions.define(CoreFunction.MULTIPLY, "* multiply", "Multiplication.");
    for (ScalarFunction operator : List.of(add, subtract, multiply)) {
      operator.failOnlyIf(ArithmeticOperators::canOverflow);
      for (Type type : Signature.INTEGER_TYPES) {
        operator.addKernel(Signature.of(type, type), type, ExactArithmeticKernel::new);
      }
      addFloatingPointOverloads(operator);
    }
    for (ScalarFunction operator : List.of(add, subtract)) {
      operator.addKernel(
          Signature.of(DECIMAL, DECIMAL),
          arguments -> bindDecimalSum(operator, arguments),
          ExactArithmeticKernel::new);
    }
    multiply
        .addKernel(
            Signature.of(DECIMAL, DECIMAL),
            ArithmeticOperators::bindDecimalProduct,
            ExactArithmeticKernel::new)
        .addRows(
            Signature.of(INTERVAL, BIGINT),
            INTERVAL,
            row -> row.setInterval(Intervals.multiply(row.getInterval(0), row.getLong(1))))
        .addRows(
            Signature.of(INTERVAL, DOUBLE),
            INTERVAL,
            row -> row.setInterval(Intervals.scale(row.getInterval(0), row.getDouble(1))));
    addCommuted(multiply, BIGINT, INTERVAL);
    addCommuted(multiply, DOUBLE, INTERVAL);
    addTemporalSums(add);
    addTemporalDifferences(subtract);
    defineNegation(functions, add, subtract);
    defineDivision(functions);
  }

  /** A DECIMAL result holds every value unless {@link #createResultType} limited its precision. */
  private static boolean canOverflow(Call call) {
    if (CALENDAR_TYPES.contains(call.arguments().getFirst().type())) {
      Expression second = call.arguments().getLast();
      return !CALENDAR_TYPES.contains(second.type()) && !isShortOffset(second);
    }
    Type resultType = call.type();
    return resultType.isDecimal()
        ? resultType.precision() == MAX_LONG_DECIMAL_PRECISION
            || resultType.precision() == MAX_DECIMAL_PRECISION
        : !resultType.isFloatingPoint();
  }

  private static boolean isShortOffset(Expression offset) {
    double dayCount =
        switch (offset instanceof Literal literal ? literal.getValue() : null) {
          case Number days -> Math.abs(days.doubleValue());
          case Interval interval ->
              Math.abs(31.0 * interval.months())
                  + Math.abs((double) interval.days())
                  + Math.abs((double) interval.micros() / Interval.MICROS_PER_DAY);
          case null, default -> Double.POSITIVE_INFINITY;
        };
    return dayCount <= MAX_SHORT_OFFSET_DAYS;
  }

  private static void addFloatingPointOverloads(ScalarFunction operator) {
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      operator.addKernel(Signature.of(type, type), type, FloatingPointArithmeticKernel::new);
    }
  }

  private static void addTemporalSums(ScalarFunction add) {
    addOffsetOverloads(add, 1);
    add.addRows(
        Signature.of(DATE, TIME),
        TIMESTAMP,
        row -> row.setLong(Timestamps.combine(row.getLong(0), row.getLong(1))));
    for (Type type : List.of(TIMESTAMP, Type.TIMESTAMPTZ, TIME)) {
      addCommuted(add, INTERVAL, type);
    }
    for (Type type : List.of(INTEGER, BIGINT, TIME)) {
      addCommuted(add, type, DATE);
    }
  }

  private static void addTemporalDifferences(ScalarFunction subtract) {
    addOffsetOverloads(subtract, -1);
    subtract.addKernel(Signature.of(DATE, DATE), BIGINT, ExactArithmeticKernel::new);
    for (Type type : List.of(TIMESTAMP, Type.TIMESTAMPTZ, TIME)) {
      subtract.addKernel(Signature.of(type, type), INTERVAL, TimeDifferenceKernel::new);
    }
  }

  /** Adds the overloads that move a value forward ({@code sign} 1) or backward (-1) in time. */
  private static void addOffsetOverloads(ScalarFunction operator, int sign) {
    for (Type type : Signature.TIMESTAMP_TYPES) {
      operator.addKernel(
          Signature.of(type, INTERVAL), type, call -> createOffsetKernel(call, sign));
    }
    operator
        .addKernel(Signature.of(DATE, INTEGER), DATE, ExactArithmeticKernel::new)
        .addKernel(Signature.of(DATE, BIGINT), DATE, ExactArithmeticKernel::new)
        .addRows(
            Signature.of(INTERVAL, INTERVAL),
            INTERVAL,
            row ->
                row.setInterval(
                    Intervals.add(
                        row.getInterval(0), Intervals.multiply(row.getInterval(1), sign))))
        .addRows(
            Signature.of(TIME, INTERVAL),
            TIME,
            row ->
                row.setLong(
                    Timestamps.getTimeOfDay(
                        row.getLong(0)
                            + sign * (row.getInterval(1).micros() % Interval.MICROS_PER_DAY))));
  }

  private static Kernel createOffsetKernel(Call call, int sign) {
    if (call.arguments().get(1) instanceof Literal literal
        && literal.getValue() instanceof Interval interval) {
      var checkedKernel =
          new WordKernel(
              call,
              (timestamp, _) ->
                  Timestamps.addInterval(timestamp, Intervals.multiply(interval, sign)));
      // These limits keep the offset itself from overflowing.
      boolean isFixedOffset =
          interval.months() == 0
              && Math.abs((long) interval.days()) < 1 << 24
              && Math.abs(interval.micros() / 2) < 1L << 60;
      return isFixedOffset
          ? new OffsetKernel(
              sign * Timestamps.combine(interval.days(), interval.micros()), checkedKernel)
          : checkedKernel;
    }
    return new RowKernel(
        call,
        true,
        row ->
            row.setLong(
                Timestamps.addInterval(
                    row.getLong(0), Intervals.multiply(row.getInterval(1), sign))));
  }

  private static void addCommuted(ScalarFunction operator, Type left, Type right) {
    operator.addMacro(
        Signature.of(left, right), arguments -> operator.resolveCall(arguments.reversed()));
  }

  private static void defineNegation(
      FunctionSet functions, ScalarFunction add, ScalarFunction subtract) {
    ScalarFunction negate =
        functions.define("negate", "`-x`.").failOnlyIf(call -> !call.type().isFloatingPoint());
    for (Type type : Signature.INTEGER_TYPES) {
      negate.addWords(
          Signature.of(type), type, (value, _) -> Words.checkRange(type, Math.negateExact(value)));
    }
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      negate.addWords(Signature.of(type), type, (bits, _) -> bits ^ Long.MIN_VALUE);
    }
    negate
        .addMacro(
            Signature.of(DECIMAL),
            arguments -> {
              Type type = arguments.getFirst().type();
              return subtract.createCall(
                  List.of(Literal.of(type, BigDecimal.ZERO), arguments.getFirst()), type);
            })
        .addRows(
            Signature.of(INTERVAL),
            INTERVAL,
            row -> row.setInterval(Intervals.multiply(row.getInterval(0), -1)));
    for (Signature signature : negate.listSignatures()) {
      add.addMacro(signature, List::getFirst);
      subtract.addMacro(signature, negate::resolveCall);
    }
  }

  private static void defineDivision(FunctionSet functions) {
    ScalarFunction divide =
        functions.define(
            CoreFunction.DIVIDE,
            "/",
            "Floating-point division, also of integers and decimals. Division by zero gives an infinity or NaN.");
    addFloatingPointOverloads(divide.failOnlyIf(call -> !call.type().isFloatingPoint()));
    divide.addRows(
        Signature.of(INTERVAL, DOUBLE),
        INTERVAL,
        skipZeroDivisor(
            row -> row.setInterval(Intervals.scale(row.getInterval(0), 1 / row.getDouble(1)))));
    ScalarFunction quotient =
        functions
            .define(
                CoreFunction.INTEGER_DIVIDE,
                "// div divide",
                "Division that truncates if both arguments are integers. Division by zero gives NULL.")
            .failOnlyIf(call ->
                !call.type().isFloatingPoint()
                    && !(call.arguments().getLast() instanceof Literal divisor
                        && divisor.low() != -1));
    ScalarFunction remainder =
        functions.define(
            CoreFunction.REMAINDER,
            "% mod",
            "The remainder, with the sign of the dividend. An exact divisor of zero gives NULL.");
    for (Type type : Signature.INTEGER_TYPES) {
      quotient.addKernel(Signature.of(type, type), type, IntegerDivisionKernel::new);
      remainder.addKernel(Signature.of(type, type), type, IntegerDivisionKernel::new);
    }
    for (Type type : Signature.FLOATING_POINT_TYPES) {
      quotient.addRows(
          Signature.of(type, type),
          type,
          skipZeroDivisor(row -> row.setDouble(row.getDouble(0) / row.getDouble(1))));
      remainder.addRows(
          Signature.of(type, type),
          type,
          row -> row.setDouble(row.getDouble(0) % row.getDouble(1)));
    }
    quotient.addKernel(
        Signature.of(DECIMAL, DECIMAL),
        ArithmeticOperators::bindDecimalQuotient,
        IntegerDivisionKernel::new);
    remainder.addKernel(
        Signature.of(DECIMAL, DECIMAL),
        ArithmeticOperators::bindDecimalRemainder,
        IntegerDivisionKernel::new);
  }

  private static RowFunction skipZeroDivisor(RowFunction division) {
    return row -> {
      if (row.getType(1).isInteger() ? row.getLong(1) == 0 : row.getDouble(1) == 0) {
        row.setNull();
      } else {
        division.computeRow(row);
      }
    };
  }

  private static Expression bindDecimalSum(ScalarFunction operator, List<Expression> arguments) {
    Type common = TypeCoercion.resolveComparisonType(arguments);
    Type type = createResultType(common.precision() + 1, common.scale(), arguments);
    return operator.createCall(TypeCoercion.coerceAll(arguments, type), type);
  }

  private static Expression bindDecimalProduct(List<Expression> arguments) {
    Type left = arguments.get(0).type();
    Type right = arguments.get(1).type();
    int scale = left.scale() + right.scale();
    if (scale > MAX_DECIMAL_PRECISION) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "The product of %s and %s has scale %d, but the limit is %d; cast an operand to DOUBLE or to a smaller scale"
              .formatted(left, right, scale, MAX_DECIMAL_PRECISION));
    }
    return new Call(
        CoreFunction.MULTIPLY,
        arguments,
        createResultType(left.precision() + right.precision(), scale, arguments));
  }

  /** As in DuckDB, the result of two 64-bit decimals has 64 bits and is checked for overflow. */
  private static Type createResultType(int precision, int scale, List<Expression> arguments) {
    if (arguments.stream().allMatch(argument -> argument.type().equals(Type.HUGEINT))) {
      return Type.HUGEINT;
    }
    boolean isNarrow =
        scale < MAX_LONG_DECIMAL_PRECISION
            && arguments.stream()
                .allMatch(argument -> argument.type().precision() <= MAX_LONG_DECIMAL_PRECISION);
    return Type.ofDecimal(
        Math.min(precision, isNarrow ? MAX_LONG_DECIMAL_PRECISION : MAX_DECIMAL_PRECISION), scale);
  }

  private static Expression bindDecimalQuotient(List<Expression> arguments) {
    Type type = TypeCoercion.resolveComparisonType(arguments);
    return type.equals(Type.HUGEINT)
        ? new Call(CoreFunction.INTEGER_DIVIDE, TypeCoercion.coerceAll(arguments, type), type)
        : resolveCall("//", TypeCoercion.coerceAll(arguments, DOUBLE));
  }

  private static Expression bindDecimalRemainder(List<Expression> arguments) {
    Type common = TypeCoercion.resolveComparisonType(arguments);
    if (arguments.stream().noneMatch(argument -> Casts.canFail(argument.type(), common))) {
      return new Call(CoreFunction.REMAINDER, TypeCoercion.coerceAll(arguments, common), common);
    }
    Expression divisor = resolveCall("nullif", arguments.get(1), Literal.of(INTEGER, 0));
    return resolveCall("%", TypeCoercion.coerce(arguments.get(0), DOUBLE), divisor);
  }
}
