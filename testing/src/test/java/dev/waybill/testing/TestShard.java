package dev.waybill.testing;

/**
 * One of {@code count} disjoint parts of a suite's cases. Only separate classes run in parallel.
 */
public record TestShard(int index, int count) {
  public boolean containsCase(long caseIndex) {
    return Math.floorMod(caseIndex, count) == index;
  }
}
