package dev.waybill.function.spark;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.DATE;
import static dev.waybill.common.type.Type.INTEGER;
import static dev.waybill.common.type.Type.INTERVAL;
import static dev.waybill.common.type.Type.TIMESTAMP;
import static dev.waybill.common.type.Type.TIMESTAMPTZ;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.TypeCoercion.isUntyped;
import static dev.waybill.function.spark.SparkKernels.callKernel;
import static dev.waybill.function.spark.SparkKernels.defineRows;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.time.SparkDateTimes;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/** Binds one operator on dates, timestamps or intervals. Overflow fails in both modes. */
record TemporalArithmetic(SparkCall call) {
  private static final Type SECONDS_TYPE = Type.ofDecimal(18, 6);

  static void defineCalls(CallTable table) {
    table.define(
        "make_ym_interval",
        0,
        2,
        call -> createInterval(IntervalType.YEAR_TO_MONTH, sumFields(call, 0, 12, 1)));
    table.define(
        "make_dt_interval",
        0,
        4,
        call ->
            createInterval(
                IntervalType.DAY_TO_SECOND,
                FunctionRegistry.resolveCall(
                    CoreFunction.ADD,
                    sumFields(call, 0, Interval.MICROS_PER_DAY),
                    sumTimeFields(call, 1))));
    table.define(
        "make_interval try_make_interval",
        0,
        7,
        call ->
            callKernel(
                "make_interval",
                call.getMode(),
                INTERVAL,
                List.of(
                    sumFields(call, 0, 12, 1), sumFields(call, 2, 7, 1), sumTimeFields(call, 4))));
  }

  static void defineKernels(FunctionSet kernels) {
    defineRows(
            kernels,
            "interval_amount",
            row ->
                row.setLong(
                    SparkIntervals.getAmount((IntervalType) row.getType(0), row.getInterval(0))))
        .markInfallible();
    defineRows(kernels, "to_interval", row -> SparkIntervals.setAmount(row, row.getLong(0)))
        .failOnlyIf(call -> ((IntervalType) call.type()).isYearMonth());
    defineRows(
        kernels,
        "make_interval",
        row ->
            row.setInterval(
                new Interval(
                    Math.toIntExact(row.getLong(0)),
                    Math.toIntExact(row.getLong(1)),
                    row.getLong(2))));
    defineRows(
        kernels,
        "multiply_amount",
        row ->
            row.setDecimal(
                row.getType(1).isFloatingPoint()
                    ? new BigDecimal(row.getLong(0) * row.getDouble(1))
                    : row.getDecimal(0).multiply(row.getDecimal(1))));
    defineRows(
        kernels,
        "divide_amount",
        row ->
            row.setDecimal(
                row.getType(1).isFloatingPoint()
                    ? new BigDecimal(row.getLong(0) / row.getDouble(1))
                    : row.getDecimal(0).divide(row.getDecimal(1), 0, RoundingMode.HALF_UP)));
    defineRows(
        kernels,
        "require_whole_days",
        row -> {
          if (row.getInterval(0).micros() != 0) {
            throw new IllegalArgumentException("a date accepts only an interval of whole days");
          }
          row.setArgument(0);
        });
    defineRows(
        kernels,
        "add_to_time",
        row ->
            row.setLong(
                ChronoField.MICRO_OF_DAY.checkValidValue(
                    Math.addExact(row.getLong(0), row.getLong(1)))));
    defineRows(
        kernels,
        "multiply_calendar",
        row -> scaleCalendarInterval(row, field -> field * row.getDouble(1)));
    defineRows(
        kernels,
        "divide_calendar",
        row -> scaleCalendarInterval(row, field -> field / row.getDouble(1)));
    SparkKernels.defineRowFactory(
        kernels,
        "add_in_zone",
        call -> {
          ZoneId zone = SparkDateTimes.getZoneArgument(call);
          return row -> {
            Interval interval = row.getInterval(1);
            row.setLong(
                Math.addExact(
                    SparkDateTimes.toMicros(
                        SparkDateTimes.toInstant(row.getLong(0))
                            .atZone(zone)
                            .plusMonths(interval.months())
                            .plusDays(interval.days())
                            .toInstant()),
                    interval.micros()));
          };
        });
  }

  /** Returns the months or microseconds of a year-month or day-time interval. */
  static Expression getAmount(Expression interval) {
    return callKernel("interval_amount", BIGINT, interval);
  }

  static Expression mapAmount(String builtinName, Expression interval) {
    return createInterval(
        interval.type(), FunctionRegistry.resolveCall(builtinName, getAmount(interval)));
  }

  static Expression negateInterval(Expression interval) {
    return interval.type() instanceof IntervalType
        ? mapAmount("negate", interval)
        : FunctionRegistry.resolveCall("negate", interval);
  }

  Expression bindOperator(NumericOperator operator) {
    Expression left = call.get(0);
    Expression right = call.get(1);
    return switch (operator) {
      case ADD ->
          SparkTypes.isDateTime(right.type())
                  || right.type().equals(Type.TIME)
                  || (left.type().isInterval() && SparkTypes.isString(right.type()))
              ? addOffset(CoreFunction.ADD, right, left)
              : addOffset(CoreFunction.ADD, left, right);
      case SUBTRACT ->
          left.type().isInterval()
                  || right.type().isInterval()
                  || (left.type().equals(DATE) && right.type().isNumeric() && !isUntyped(right))
              ? addOffset(CoreFunction.SUBTRACT, left, right)
              : subtractTimes();
      case MULTIPLY -> scaleInterval("multiply", left.type().isInterval() ? 0 : 1);
      case DIVIDE -> scaleInterval("divide", 0);
      case INTEGER_DIVIDE, REMAINDER, POSITIVE_REMAINDER -> {
        List<Expression> operands = call.coerceToCommonType();
        call.checkArguments(
            operator == NumericOperator.INTEGER_DIVIDE
                && operands.getFirst().type() instanceof IntervalType);
        yield call.dialect()
            .resolveCall("div", operands.stream().map(TemporalArithmetic::getAmount).toList());
      }
    };
  }

  /** A fraction of a month is discarded, and a fraction of a day becomes time. */
  private static void scaleCalendarInterval(Row row, DoubleUnaryOperator scaling) {
    Interval interval = row.getInterval(0);
    double days = scaling.applyAsDouble(interval.days());
    double micros =
        scaling.applyAsDouble((double) interval.micros()) + (days % 1) * Interval.MICROS_PER_DAY;
    row.setInterval(
        new Interval(
            Math.toIntExact((long) scaling.applyAsDouble(interval.months())),
            Math.toIntExact((long) days),
            new BigDecimal(Math.floor(micros + 0.5)).longValueExact()));
  }

  private static Expression createInterval(Type type, Expression amount) {
    return callKernel("to_interval", type, amount);
  }

  /**
   * Returns the sum of the INT arguments from {@code firstIndex}, each multiplied by its factor.
   */
  private static Expression sumFields(SparkCall call, int firstIndex, long... factors) {
    return IntStream.range(0, factors.length)
        .mapToObj(index ->
            FunctionRegistry.resolveCall(
                CoreFunction.MULTIPLY,
                SpecialForms.createCast(call.getNumber(firstIndex + index, INTEGER), BIGINT),
                Literal.of(BIGINT, factors[index])))
        .reduce((left, right) -> FunctionRegistry.resolveCall(CoreFunction.ADD, left, right))
        .orElseThrow();
  }

  private static Expression sumTimeFields(SparkCall call, int hourIndex) {
    Expression micros =
        call.dialect()
            .resolveCall(
                "*",
                call.getNumber(hourIndex + 2, SECONDS_TYPE),
                Literal.of(BIGINT, SparkDateTimes.MICROS_PER_SECOND));
    return FunctionRegistry.resolveCall(
        CoreFunction.ADD,
        sumFields(
            call,
            hourIndex,
            IntervalType.Unit.HOUR.getLength(),
            IntervalType.Unit.MINUTE.getLength()),
        SpecialForms.createCast(micros, BIGINT));
  }

  private Expression scaleInterval(String operation, int intervalIndex) {
    Expression interval = call.get(intervalIndex);
    if (interval.type().equals(INTERVAL)) {
      return callKernel(
          operation + "_calendar",
          call.getMode(),
          INTERVAL,
          List.of(interval, call.getNumber(1 - intervalIndex, Type.DOUBLE)));
    }
    call.checkArguments(interval.type() instanceof IntervalType);
    return createInterval(
        ((IntervalType) interval.type()).isYearMonth()
            ? IntervalType.YEAR_TO_MONTH
            : IntervalType.DAY_TO_SECOND,
        callKernel(
            operation + "_amount", BIGINT, getAmount(interval), call.getNumber(1 - intervalIndex)));
  }

  /** The difference of two timestamps is that of their local times. */
  private Expression subtractTimes() {
    Dialect dialect = call.dialect();
    if (call.getType(0).equals(Type.TIME) || call.getType(1).equals(Type.TIME)) {
      return new Call(
          CoreFunction.SUBTRACT,
          dialect.coerceAll(call.coerceToCommonType(), Type.TIME),
          new IntervalType(IntervalType.Unit.HOUR, IntervalType.Unit.SECOND));
    }
    call.checkArguments(
        call.arguments().stream()
            .allMatch(value ->
                SparkTypes.isDateTime(value.type())
                    || SparkTypes.isString(value.type())
                    || isUntyped(value)));
    Type type =
        dialect.resolveCommonType(
            call.arguments().stream()
                .filter(value -> SparkTypes.isDateTime(value.type()))
                .toList());
    if (call.getType(0).equals(TIMESTAMP) || call.getType(1).equals(TIMESTAMP)) {
      type = TIMESTAMP;
    }
    return new Call(
        CoreFunction.SUBTRACT,
        dialect.coerceAll(
            dialect.coerceAll(
                call.arguments().stream().map(NanosecondRange::truncateValue).toList(), type),
            TIMESTAMP),
        type.equals(DATE) ? IntervalType.DAY : IntervalType.DAY_TO_SECOND);
  }

  private Expression addOffset(CoreFunction operator, Expression base, Expression offset) {
    Dialect dialect = call.dialect();
    Type type = base.type();
    if (type.isInterval() || isUntyped(base)) {
      List<Expression> operands = call.coerceToCommonType();
      Type common = operands.getFirst().type();
      call.checkArguments(common.isInterval());
      return common instanceof IntervalType
          ? createInterval(
              common,
              new Call(
                  operator, operands.stream().map(TemporalArithmetic::getAmount).toList(), BIGINT))
          : new Call(operator, operands, INTERVAL);
    } else if (isUntyped(offset)) {
      return addOffset(operator, base, Literal.of(IntervalType.DAY_TO_SECOND, null));
    } else if (type.equals(Type.TIME)
        && offset.type() instanceof IntervalType fields
        && !fields.isYearMonth()) {
      return callKernel(
          "add_to_time",
          type,
          base,
          getAmount(operator == CoreFunction.ADD ? offset : negateInterval(offset)));
    } else if (type.equals(DATE)
        && (offset.type().equals(IntervalType.DAY)
            || (offset.type().isInteger() && !offset.type().equals(BIGINT)))) {
      return new Call(operator, List.of(base, dialect.coerce(offset, INTEGER)), DATE);
    }
    call.checkArguments(
        offset.type().isInterval() && (SparkTypes.isDateTime(type) || SparkTypes.isString(type)));
    boolean isDateResult =
        type.equals(DATE)
            && !(offset.type() instanceof IntervalType fields && !fields.isYearMonth());
    Expression interval =
        isDateResult && dialect.isAnsi() && offset.type().equals(INTERVAL)
            ? callKernel("require_whole_days", INTERVAL, offset)
            : offset;
    Expression time =
        dialect.coerce(
            base,
            isDateResult || type.equals(TIMESTAMP) || type.equals(Type.TIMESTAMP_NS)
                ? TIMESTAMP
                : TIMESTAMPTZ);
    Expression sum =
        time.type().equals(TIMESTAMP) || SparkDateTimes.isUtc(dialect.getZone())
            ? new Call(operator, List.of(time, interval), time.type())
            : callKernel(
                "add_in_zone",
                TIMESTAMPTZ,
                time,
                operator == CoreFunction.ADD ? interval : negateInterval(interval),
                Literal.of(VARCHAR, dialect.getZone().getId()));
    return isDateResult || SparkTypes.isString(type) ? dialect.coerce(sum, type) : sum;
  }
}
