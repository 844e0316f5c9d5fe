package dev.waybill.common.math;

import dev.waybill.common.io.LittleEndian;

/** Scalar hash functions. Shuffle partitioning depends on them, so they are not randomized. */
public final class Hashes {
  public static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  public static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;

  private Hashes() {}

  /** Returns a bijective hash of {@code value}, whose high bits are the best distributed. */
  public static long hashLong(long value) {
    long product = value * FIRST_MULTIPLIER;
    return (product ^ (product >>> 32)) * SECOND_MULTIPLIER;
  }

  /** Returns the hash of a sequence that has {@code hash} and is extended by {@code value}. */
  public static long combineHash(long hash, long value) {
    return hashLong(Long.rotateLeft(hash, 32) + value);
  }

  public static long hashBytes(byte[] data, int start, int length) {
    if (length < Long.BYTES) {
      return hashLong(LittleEndian.readPartialWord(data, start, length) | (long) length << 56);
    }
    long hash = length * SECOND_MULTIPLIER;
    int lastOffset = start + length - Long.BYTES;
    // The first two words are outside the loop, whose setup would cost more than hashing them.
    if (length > Long.BYTES) {
      hash = mixWord(hash, data, start);
    }
    if (length > 2 * Long.BYTES) {
      hash = mixWord(hash, data, start + Long.BYTES);
    }
    for (int offset = start + 2 * Long.BYTES; offset < lastOffset; offset += Long.BYTES) {
      hash = mixWord(hash, data, offset);
    }
    return hashLong(hash ^ LittleEndian.getLong(data, lastOffset));
  }

  private static long mixWord(long hash, byte[] data, int offset) {
    long operand = hash ^ LittleEndian.getLong(data, offset);
    return (operand * FIRST_MULTIPLIER) ^ Math.multiplyHigh(operand, FIRST_MULTIPLIER);
  }

  /** Maps the high bits of {@code hash} to {@code [0, bucketCount)}. */
  public static int getBucket(long hash, int bucketCount) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  /** Maps the raw bits of -0.0 to those of 0.0, and of every NaN to those of one NaN. */
  public static long normalizeDouble(long bits) {
    return Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
  }
}
