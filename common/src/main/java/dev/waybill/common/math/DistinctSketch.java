package dev.waybill.common.math;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the number of distinct 64-bit hashes. A few hashes are stored, and more are summarized
 * in HyperLogLog registers. The estimate depends only on the set of hashes.
 */
public final class DistinctSketch {
  private static final int REGISTERS_PER_HASH = 32;
  private static final int OVERHEAD_BYTES = 40;
  private static final int RECENT_HASH_BITS = 8;

  private final int registerCount;

  private long[] hashes = new long[2];
  private int hashCount;
  private byte @Nullable [] registers;

  /** The standard error is 1.04 divided by the root of {@code registerCount}, a power of two. */
  public DistinctSketch(int registerCount) {
    this.registerCount = registerCount;
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES + (registers == null ? (long) Long.BYTES * hashes.length : registerCount);
  }

  public void addHash(long hash) {
    if (registers != null) {
      updateRegister(registers, hash);
      return;
    }
    int insertionIndex = ~Arrays.binarySearch(hashes, 0, hashCount, hash);
    if (insertionIndex < 0) {
      return;
    }
    if (hashCount == registerCount / REGISTERS_PER_HASH) {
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

  /** Equals {@link #addHash} for each of the first {@code count} hashes. */
  public void addHashes(long[] newHashes, int count) {
    int index = 0;
    // A binary search per row would mispredict its branches. No hash equals its initial slot's
    // value.
    long[] recentHashes = new long[registers == null ? 1 << RECENT_HASH_BITS : 1];
    recentHashes[0] = -1;
    for (; index < count && registers == null; index++) {
      long hash = newHashes[index];
      int slot = (int) (hash >>> -RECENT_HASH_BITS);
      if (recentHashes[slot] != hash) {
        recentHashes[slot] = hash;
        addHash(hash);
      }
    }
    if (registers != null) {
      updateRegisters(registers, newHashes, index, count);
    }
  }

  /** Returns the registers, or the hashes, which always occupy fewer bytes. */
  public byte[] toBytes() {
    if (registers != null) {
      return registers;
    }
    byte[] bytes = new byte[Long.BYTES * hashCount];
    ByteBuffer.wrap(bytes).asLongBuffer().put(hashes, 0, hashCount);
    return bytes;
  }

  /** Merges the sketch that {@link #toBytes} wrote to {@code buffer}. */
  public void addSerialized(ByteBuffer buffer) {
    if (buffer.remaining() == registerCount) {
      byte[] target = convertToRegisters();
      for (int index = 0; index < registerCount; index++) {
        target[index] = (byte) Math.max(target[index], buffer.get());
      }
    }
    while (buffer.hasRemaining()) {
      addHash(buffer.getLong());
    }
  }

  public long estimateCount() {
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
    double linearEstimate = registerCount * StrictMath.log((double) registerCount / zeroCount);
    double harmonicEstimate =
        (double) registerCount * registerCount / (2 * StrictMath.log(2) * inverseSum);
    return Math.round(linearEstimate <= 3.0 * registerCount ? linearEstimate : harmonicEstimate);
  }

  private byte[] convertToRegisters() {
    if (registers == null) {
      registers = new byte[registerCount];
      for (int index = 0; index < hashCount; index++) {
        updateRegister(registers, hashes[index]);
      }
      hashes = new long[0];
    }
    return registers;
  }

  private void updateRegisters(byte[] target, long[] newHashes, int start, int end) {
    for (int index = start; index < end; index++) {
      updateRegister(target, newHashes[index]);
    }
  }

  private void updateRegister(byte[] registers, long hash) {
    int index = (int) hash & (registerCount - 1);
    int rank = Long.numberOfLeadingZeros(hash | (registerCount - 1)) + 1;
    if (rank > registers[index]) {
      registers[index] = (byte) rank;
    }
  }
}
