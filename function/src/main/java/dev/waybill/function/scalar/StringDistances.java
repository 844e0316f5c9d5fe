package dev.waybill.function.scalar;

import dev.waybill.common.thread.Cancellation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Measures of the difference between two byte strings. */
final class StringDistances {
  private static final double WINKLER_THRESHOLD = 0.7;
  private static final double WINKLER_WEIGHT = 0.1;
  private static final int WINKLER_MAX_PREFIX_LENGTH = 4;

  private StringDistances() {}

  static int computeEditDistance(byte[] left, byte[] right) {
    int[] distances = IntStream.rangeClosed(0, right.length).toArray();
    Cancellation cancellation = Cancellation.getCurrent();
    for (byte leftByte : left) {
      cancellation.checkCanceled();
      int diagonal = distances[0]++;
      for (int index = 0; index < right.length; index++) {
        int substitution = diagonal + (leftByte == right[index] ? 0 : 1);
        diagonal = distances[index + 1];
        distances[index + 1] = Math.min(substitution, Math.min(distances[index], diagonal) + 1);
      }
    }
    return distances[right.length];
  }

  static long countMismatches(byte[] left, byte[] right) {
    if (left.length != right.length || left.length == 0) {
      throw new IllegalArgumentException("the strings must have the same, positive length");
    }
    return IntStream.range(0, left.length).filter(index -> left[index] != right[index]).count();
  }

  static double computeJaro(byte[] left, byte[] right) {
    int window = Math.max(0, Math.max(left.length, right.length) / 2 - 1);
    var rightMatches = new BitSet(right.length);
    byte[] leftMatches = new byte[left.length];
    int matchCount = 0;
    Cancellation cancellation = Cancellation.getCurrent();
    for (int leftIndex = 0; leftIndex < left.length; leftIndex++) {
      cancellation.checkCanceled();
      int end = Math.min(right.length, leftIndex + window + 1);
      for (int rightIndex = Math.max(0, leftIndex - window); rightIndex < end; rightIndex++) {
        if (left[leftIndex] == right[rightIndex] && !rightMatches.get(rightIndex)) {
          rightMatches.set(rightIndex);
          leftMatches[matchCount++] = left[leftIndex];
          break;
        }
      }
    }
    if (matchCount == 0) {
      return 0;
    }
    int[] rightIndexes = rightMatches.stream().toArray();
    long transpositionCount =
        IntStream.range(0, matchCount)
                .filter(index -> leftMatches[index] != right[rightIndexes[index]])
                .count()
            / 2;
    double matches = matchCount;
    return (matches / left.length
            + matches / right.length
            + (matches - transpositionCount) / matches)
        / 3;
  }

  static double computeJaroWinkler(byte[] left, byte[] right) {
    double similarity = computeJaro(left, right);
    int prefixLength = Math.clamp(Arrays.mismatch(left, right), 0, WINKLER_MAX_PREFIX_LENGTH);
    return similarity > WINKLER_THRESHOLD
        ? similarity + prefixLength * WINKLER_WEIGHT * (1 - similarity)
        : similarity;
  }
}
