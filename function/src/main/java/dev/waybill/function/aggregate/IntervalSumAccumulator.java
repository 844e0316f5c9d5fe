package dev.waybill.function.aggregate;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.math.BigInteger;

/** The sum or mean of intervals, field by field. A remainder moves to the next smaller field. */
final class IntervalSumAccumulator extends CompositeAccumulator {
  private final CountAccumulator counts = addComponent(new CountAccumulator());
  private final IntegerSumAccumulator monthSums =
      addComponent(new IntegerSumAccumulator(Type.BIGINT));
  private final IntegerSumAccumulator daySums =
      addComponent(new IntegerSumAccumulator(Type.BIGINT));
  private final IntegerSumAccumulator microSums =
      addComponent(new IntegerSumAccumulator(Type.BIGINT));
  private final LongScratch monthScratch = new LongScratch();
  private final LongScratch dayScratch = new LongScratch();
  private final boolean isAverage;

  IntervalSumAccumulator(boolean isAverage) {
    super(Type.INTERVAL);
    this.isAverage = isAverage;
  }

  @Override
  Vector[] getComponentArguments(Vector[] arguments, int rowCount) {
    var intervals = (Int128Vector) arguments[0];
    long[] months = monthScratch.getArray(rowCount);
    long[] days = dayScratch.getArray(rowCount);
    for (int row = 0; row < rowCount; row++) {
      Interval interval = Interval.fromWords(intervals.getHigh(row), 0);
      months[row] = interval.months();
      days[row] = interval.days();
    }
    boolean[] nulls = intervals.nulls();
    return new Vector[] {
      intervals,
      new LongVector(months, nulls),
      new LongVector(days, nulls),
      new LongVector(intervals.low(), nulls)
    };
  }

  @Override
  void appendResult(int groupId, VectorBuilder output) {
    if (counts.getCount(groupId) == 0) {
      output.appendNull();
      return;
    }
    BigInteger divisor = BigInteger.valueOf(isAverage ? counts.getCount(groupId) : 1);
    BigInteger[] months = monthSums.getSum(groupId).divideAndRemainder(divisor);
    BigInteger[] days =
        daySums
            .getSum(groupId)
            .add(months[1].multiply(BigInteger.valueOf(Interval.DAYS_PER_MONTH)))
            .divideAndRemainder(divisor);
    BigInteger micros =
        microSums
            .getSum(groupId)
            .add(days[1].multiply(BigInteger.valueOf(Interval.MICROS_PER_DAY)))
            .divide(divisor);
    if (months[0].bitLength() >= Integer.SIZE
        || days[0].bitLength() >= Integer.SIZE
        || micros.bitLength() >= Long.SIZE) {
      throw new WaybillException(
          ErrorCode.NUMERIC_OVERFLOW,
          "Overflow in sum: %d months %d days %d microseconds is out of range for INTERVAL"
              .formatted(months[0], days[0], micros));
    }
    Values.appendValue(
        Type.INTERVAL,
        output,
        new Interval(months[0].intValue(), days[0].intValue(), micros.longValue()));
  }
}
