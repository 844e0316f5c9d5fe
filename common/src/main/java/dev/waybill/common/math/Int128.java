package dev.waybill.common.math;

/**
 * Arithmetic on signed 128-bit integers, passed as a high and a low word so that nothing is
 * allocated. Methods that end in {@code High} return the high word of the wrapped result; its low
 * word is the same Java operator applied to the low words.
 */
public final class Int128 {
  private Int128() {}

  public static boolean fitsInLong(long high, long low) {
    return high == low >> 63;
  }

  public static int compare(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return leftHigh != rightHigh
        ? Long.compare(leftHigh, rightHigh)
        : Long.compareUnsigned(leftLow, rightLow);
  }

  public static long addHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    long carry = ((leftLow & rightLow) | ((leftLow | rightLow) & ~(leftLow + rightLow))) >>> 63;
    return leftHigh + rightHigh + carry;
  }

  public static long subtractHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return leftHigh - rightHigh - (Long.compareUnsigned(leftLow, rightLow) < 0 ? 1 : 0);
  }

  public static long negateHigh(long high, long low) {
    return low == 0 ? -high : ~high;
  }

  public static long multiplyHigh(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return Math.unsignedMultiplyHigh(leftLow, rightLow) + leftHigh * rightLow + leftLow * rightHigh;
  }
}
