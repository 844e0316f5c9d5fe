package dev.waybill.function.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the number of distinct 64-bit hashes. Up to {@link #MAX_EXACT_COUNT} hashes are stored,
 * and more are summarized in HyperLogLog registers. The estimate depends only on the set of hashes.
 */
final class DistinctSketch {
  private static final int INDEX_BITS = 12;
  private static final int REGISTER_COUNT = 1 << INDEX_BITS;
  private static final int MAX_EXACT_COUNT = 128;
  private static final int OVERHEAD_BYTES = 40;

  private long[] hashes = new long[2];
  private int hashCount;
  private byte @Nullable [] registers;

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (registers == null ? (long) Long.BYTES * hashes.length : REGISTER_COUNT);
  }

  void addHash(long hash) {
    if (registers != null) {
      updateRegister(registers, hash);
      return;
    }
    int insertionIndex = ~Arrays.binarySearch(hashes, 0, hashCount, hash);
    if (insertionIndex < 0) {
      return;
    }
    if (hashCount == MAX_EXACT_COUNT) {
      updateRegister(convertToRegisters(), hash);
      return;
    }
    if (hashCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * hashCount);
    }
    System.arraycopy(
        hashes, insertionIndex, hashes, insertionIndex + 1, hashCount - insertionIndex);
    hashes[insertionIndex] = hash;
    hashCount++;
  }

  /** Returns the registers, or the hashes, which always occupy fewer bytes. */
  byte[] toBytes() {
    if (registers != null) {
      return registers;
    }
    byte[] bytes = new byte[Long.BYTES * hashCount];
    ByteBuffer.wrap(bytes).asLongBuffer().put(hashes, 0, hashCount);
    return bytes;
  }

  /** Merges the sketch that {@link #toBytes} wrote to {@code buffer}. */
  void addSerialized(ByteBuffer buffer) {
    if (buffer.remaining() == REGISTER_COUNT) {
      byte[] target = convertToRegisters();
      for (int index = 0; index < REGISTER_COUNT; index++) {
        target[index] = (byte) Math.max(target[index], buffer.get());
      }
    }
    while (buffer.hasRemaining()) {
      addHash(buffer.getLong());
    }
  }

  long estimateCount() {
    if (registers == null) {
      return hashCount;
    }
    double inverseSum = 0;
    int zeroCount = 0;
    for (byte register : registers) {
      inverseSum += Math.scalb(1.0, -register);
      zeroCount += register == 0 ? 1 : 0;
    }
    // The harmonic mean overestimates small sets, for which linear counting is accurate.
    double linearEstimate = REGISTER_COUNT * StrictMath.log((double) REGISTER_COUNT / zeroCount);
    double harmonicEstimate =
        (double) REGISTER_COUNT * REGISTER_COUNT / (2 * StrictMath.log(2) * inverseSum);
    return Math.round(linearEstimate <= 3.0 * REGISTER_COUNT ? linearEstimate : harmonicEstimate);
  }

  private byte[] convertToRegisters() {
    if (registers == null) {
      registers = new byte[REGISTER_COUNT];
      for (int index = 0; index < hashCount; index++) {
        updateRegister(registers, hashes[index]);
      }
      hashes = new long[0];
    }
    return registers;
  }

  private static void updateRegister(byte[] registers, long hash) {
    int index = (int) hash & (REGISTER_COUNT - 1);
    int rank = Long.numberOfLeadingZeros(hash | (REGISTER_COUNT - 1)) + 1;
    registers[index] = (byte) Math.max(registers[index], rank);
  }
}
