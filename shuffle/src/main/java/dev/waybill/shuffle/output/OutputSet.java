package dev.waybill.shuffle.output;

import dev.waybill.metadata.StageId;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Names map outputs of one shuffle that one incarnation wrote.
 *
 * @param digest the sum of {@link #computeOutputDigest} over the outputs. A sum does not depend on
 *     how outputs are grouped by merging, and changes if one is missing or repeated
 * @param outputIds the {@link #getOutputId} of each output, or empty to refer to the set by digest
 */
public record OutputSet(UUID incarnation, StageId shuffleId, long digest, long[] outputIds) {
  private static final long[] NO_OUTPUT_IDS = {};

  public static OutputSet of(
      UUID incarnation, StageId shuffleId, int[] mapIndexes, int[] attempts) {
    long[] outputIds = new long[mapIndexes.length];
    long digest = 0;
    for (int index = 0; index < outputIds.length; index++) {
      outputIds[index] = getOutputId(mapIndexes[index], attempts[index]);
      digest += computeOutputDigest(shuffleId, outputIds[index]);
    }
    return new OutputSet(incarnation, shuffleId, digest, outputIds);
  }

  /** Returns the outputs {@code ids} of the same shuffle and incarnation. */
  public OutputSet withOutputIds(long[] ids) {
    return new OutputSet(
        incarnation,
        shuffleId,
        LongStream.of(ids).map(id -> computeOutputDigest(shuffleId, id)).sum(),
        ids);
  }

  /** Returns the short form, for a worker that has already received this set. */
  public OutputSet withoutOutputIds() {
    return new OutputSet(incarnation, shuffleId, digest, NO_OUTPUT_IDS);
  }

  static long getOutputId(int mapIndex, int attempt) {
    return ((long) mapIndex << Integer.SIZE) | Integer.toUnsignedLong(attempt);
  }

  static String describeOutput(long outputId) {
    return "attempt " + (int) outputId + " of map " + (outputId >>> Integer.SIZE);
  }

  static long computeOutputDigest(StageId shuffleId, long outputId) {
    return mixBits(mixBits(shuffleId.value()) + outputId);
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
