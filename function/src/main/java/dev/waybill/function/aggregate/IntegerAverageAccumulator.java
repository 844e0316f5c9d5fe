package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** The mean of integers or decimals as a DOUBLE, or of times to the nearest microsecond. */
final class IntegerAverageAccumulator extends CompositeAccumulator {
  private static final double MAX_EXACT_INTEGER = 0x1p53;

  private final CountAccumulator counts = addComponent(new CountAccumulator());
  private final IntegerSumAccumulator sums;
  private final Type inputType;
  private final double scaleFactor;

  IntegerAverageAccumulator(Type inputType, Type resultType) {
    super(resultType);
    this.inputType = inputType;
    sums = addComponent(new IntegerSumAccumulator(inputType));
    scaleFactor = BigInteger.TEN.pow(inputType.scale()).doubleValue();
  }

  @Override
  Vector[] getComponentArguments(Vector[] arguments, int rowCount) {
    return new Vector[] {arguments[0], arguments[0]};
  }

  @Override
  void appendResult(int groupId, VectorBuilder output) {
    long count = counts.getCount(groupId);
    if (count == 0) {
      output.appendNull();
    } else if (inputType.isNumeric()) {
      ((LongVectorBuilder) output).appendDouble(getMean(groupId, count));
    } else {
      ((LongVectorBuilder) output)
          .appendLong(
              getDecimalSum(groupId)
                  .divide(BigDecimal.valueOf(count), RoundingMode.HALF_DOWN)
                  .longValueExact());
    }
  }

  private double getMean(int groupId, long count) {
    double dividend = (double) sums.getLongSum(groupId);
    double divisor = count * scaleFactor;
    if (sums.fitsInLong(groupId)
        && Math.abs(dividend) < MAX_EXACT_INTEGER
        && divisor < MAX_EXACT_INTEGER) {
      return dividend / divisor;
    }
    return getDecimalSum(groupId)
        .divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
        .doubleValue();
  }

  private BigDecimal getDecimalSum(int groupId) {
    return new BigDecimal(sums.getSum(groupId), inputType.scale());
  }
}
