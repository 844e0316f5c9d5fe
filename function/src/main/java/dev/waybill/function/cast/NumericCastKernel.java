package dev.waybill.function.cast;

import dev.waybill.common.math.Decimals;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.ResultBuffer;
import dev.waybill.function.kernel.Row;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.Words;
import dev.waybill.plan.expression.Call;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Converts between numeric types and BOOLEAN. A value out of range becomes NULL. A 64-bit loop
 * handles a batch of ordinary values; any other batch is converted row by row.
 */
final class NumericCastKernel implements Kernel {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final long MAX_EXACT_FLOAT = 1L << 24;

  private final Type source;
  private final Type target;
  private final long maximum;
  private final ResultBuffer buffer = new ResultBuffer();
  private final Kernel rowKernel;

  NumericCastKernel(Call call) {
    source = call.arguments().getFirst().type();
    target = call.type();
    maximum = Words.getMaximum(target);
    rowKernel = new RowKernel(call, true, this::convertRow);
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    long[] result = buffer.reserveValues(rowCount);
    return Words.getHigh(arguments[0]) == null
            && tryConvertBatch(Words.getLow(arguments[0]), result, rowCount)
        ? Words.createVector(target, result, arguments[0].nulls())
        : rowKernel.apply(arguments, rowCount);
  }

  private boolean tryConvertBatch(long[] values, long[] result, int rowCount) {
    int addedScale = target.scale() - source.scale();
    if (target.kind() == TypeKind.DOUBLE) {
      return tryConvertToDouble(values, result, rowCount);
    } else if (!target.isInteger() && !target.isDecimal()) {
      return false;
    } else if (source.isFloatingPoint()) {
      return tryConvertFromDouble(values, result, rowCount);
    } else if (Math.abs(addedScale) > Type.MAX_LONG_DECIMAL_PRECISION) {
      return false;
    }
    long factor = Decimals.getPowerOfTen(Math.abs(addedScale));
    return addedScale >= 0
        ? tryScaleUp(values, factor, result, rowCount)
        : tryScaleDown(values, factor, result, rowCount);
  }

  private boolean tryConvertToDouble(long[] values, long[] result, int rowCount) {
    double divisor = Decimals.getDoublePowerOfTen(source.scale());
    long magnitudeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      result[row] = Double.doubleToRawLongBits(value / divisor);
      magnitudeBits |= value ^ (value >> 63);
    }
    return source.scale() == 0 || magnitudeBits < MAX_EXACT_DOUBLE;
  }

  private boolean tryConvertFromDouble(long[] values, long[] result, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double unscaled = roundToUnscaled(Double.longBitsToDouble(values[row]));
      if (!(Math.abs(unscaled) < (double) maximum)) {
        return false;
      }
      result[row] = (long) unscaled;
    }
    return true;
  }

  private boolean tryScaleUp(long[] values, long factor, long[] result, int rowCount) {
    long limit = maximum / factor;
    long outOfRangeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      result[row] = value * factor;
      outOfRangeBits |= limit - 1 - (value ^ (value >> 63));
    }
    return outOfRangeBits >= 0;
  }

  private boolean tryScaleDown(long[] values, long divisor, long[] result, int rowCount) {
    long outOfRangeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      result[row] = Decimals.divideRounded(values[row], divisor);
      outOfRangeBits |= maximum - Math.abs(result[row]);
    }
    return outOfRangeBits >= 0;
  }

  /** Ties round to even for an integer type, and away from zero for DECIMAL. */
  private double roundToUnscaled(double value) {
    if (target.isInteger()) {
      return Math.rint(value);
    }
    double unscaled =
        Decimals.roundHalfAwayFromZero(value * Decimals.getDoublePowerOfTen(target.scale()));
    return source.kind() == TypeKind.REAL ? (float) unscaled : unscaled;
  }

  private void convertRow(Row row) {
    if (target.isInteger() || target.isDecimal()) {
      BigDecimal value = source.isFloatingPoint() ? toDecimal(row.getDouble(0)) : row.getDecimal(0);
      if (value == null || !row.trySetDecimal(value)) {
        row.setNull();
      }
      return;
    }
    double value = source.isFloatingPoint() ? row.getDouble(0) : toFloatingPoint(row.getDecimal(0));
    if (target.kind() == TypeKind.BOOLEAN) {
      row.setBoolean(value != 0);
    } else if (target.kind() == TypeKind.REAL
        && Double.isFinite(value)
        && Float.isInfinite((float) value)) {
      row.setNull();
    } else {
      row.setDouble(value);
    }
  }

  private @Nullable BigDecimal toDecimal(double value) {
    double unscaled = roundToUnscaled(value);
    return Double.isFinite(unscaled)
        ? new BigDecimal(unscaled).movePointLeft(target.scale())
        : null;
  }

  private double toFloatingPoint(BigDecimal value) {
    BigInteger unscaled = value.unscaledValue();
    if (target.kind() != TypeKind.REAL) {
      return Decimals.toDouble(
          unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), source.scale());
    }
    // The rounding steps of Decimals.toDouble, in single precision.
    float divisor = (float) Decimals.getDoublePowerOfTen(source.scale());
    if (Math.abs(unscaled.doubleValue()) <= MAX_EXACT_FLOAT) {
      return unscaled.floatValue() / divisor;
    }
    BigInteger[] parts = unscaled.divideAndRemainder(BigInteger.TEN.pow(source.scale()));
    return parts[0].floatValue() + parts[1].floatValue() / divisor;
  }
}
