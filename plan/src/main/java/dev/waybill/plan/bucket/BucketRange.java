package dev.waybill.plan.bucket;

/** Adjacent bucket indexes, from {@code start} to {@code end} (exclusive). */
public record BucketRange(int start, int end) {
  public int getBucketCount() {
    return end - start;
  }
}
