package dev.waybill.common.math;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import java.math.BigInteger;
import java.util.Objects;

/** Range checks and conversions of unscaled DECIMAL values. */
public final class Decimals {
  /** The largest magnitude up to which a double represents every integer. */
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private static final int POWER_COUNT = Type.MAX_DECIMAL_PRECISION + 1;
  private static final long[] POWER_HIGH_WORDS = new long[POWER_COUNT];
  private static final long[] POWER_LOW_WORDS = new long[POWER_COUNT];
  private static final double[] DOUBLE_POWERS = new double[POWER_COUNT];

  static {
    BigInteger power = BigInteger.ONE;
    for (int exponent = 0; exponent < POWER_COUNT; exponent++) {
      POWER_HIGH_WORDS[exponent] = power.shiftRight(Long.SIZE).longValue();
      POWER_LOW_WORDS[exponent] = power.longValue();
      DOUBLE_POWERS[exponent] = power.doubleValue();
      power = power.multiply(BigInteger.TEN);
    }
  }

  private Decimals() {}

  /** Returns 10 to the power {@code exponent}, which is from 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWER_LOW_WORDS[Objects.checkIndex(exponent, Type.MAX_LONG_DECIMAL_PRECISION + 1)];
  }

  /** Returns the double nearest to 10 to the power {@code exponent}, which is from 0 to 38. */
  public static double getDoublePowerOfTen(int exponent) {
    return DOUBLE_POWERS[exponent];
  }

  /** Returns whether the unscaled value has at most {@code precision} digits. */
  public static boolean fitsPrecision(long high, long low, int precision) {
    long magnitudeHigh = high < 0 ? Int128.negateHigh(high, low) : high;
    long magnitudeLow = high < 0 ? -low : low;
    return magnitudeHigh >= 0
        && Int128.compare(
                magnitudeHigh,
                magnitudeLow,
                POWER_HIGH_WORDS[precision],
                POWER_LOW_WORDS[precision])
            < 0;
  }

  /** Returns the cast of an unscaled value to DOUBLE, with the rounding steps that DuckDB has. */
  public static double toDouble(long high, long low, int scale) {
    if (Int128.fitsInLong(high, low)) {
      if ((low <= MAX_EXACT_DOUBLE && low >= -MAX_EXACT_DOUBLE)
          || scale > Type.MAX_LONG_DECIMAL_PRECISION) {
        return low / DOUBLE_POWERS[scale];
      }
      long integerPart = low / POWER_LOW_WORDS[scale];
      return integerPart + (low % POWER_LOW_WORDS[scale]) / DOUBLE_POWERS[scale];
    }
    BigInteger[] parts =
        Values.toBigInteger(high, low).divideAndRemainder(BigInteger.TEN.pow(scale));
    return parts[0].doubleValue() + parts[1].doubleValue() / DOUBLE_POWERS[scale];
  }

  /** Divides by a positive power of ten and rounds half away from zero. */
  public static long divideRounded(long value, long divisor) {
    long quotient = value / divisor;
    long roundingBit = (divisor - 1 - 2 * Math.abs(value - quotient * divisor)) >>> 63;
    return quotient + roundingBit * Long.signum(value);
  }

  public static double roundHalfAwayFromZero(double value) {
    double nearest = Math.rint(value);
    return Math.abs(value - nearest) == 0.5 ? value + Math.copySign(0.5, value) : nearest;
  }
}
