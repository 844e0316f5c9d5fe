package dev.waybill.worker.bucket;

import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import java.util.function.IntFunction;

/**
 * One bucket of a layout. Its rows of each file group are one cache entry.
 *
 * <p>An entry consists of parts. A part has a frame for each slice of its first column, then those
 * of the next column. A frame is a sequence of one-column pages, which divide the rows equally in
 * all columns. A {@link PartFooter} ends the part.
 */
public record Bucket(BucketLayout layout, int index) {
  /** Returns a function from the index of a bucket to the key of its entry of {@code group}. */
  static IntFunction<CacheKey> createKeyFunction(BucketLayout layout, FileGroup group) {
    return index -> new Bucket(layout, index).computeKey(group);
  }

  CacheKey computeKey(FileGroup group) {
    return CacheKey.of("bucket", layout.id(), group.id(), Integer.toString(index))
        .withLayout(layout.id())
        .withSourceUri(group.source());
  }

  /** Returns whether {@code cache} has an intact entry of {@code group}. Discards a damaged one. */
  boolean verifyEntry(ContentCache cache, FileGroup group) {
    return cache.verifyEntry(computeKey(group));
  }

  int getFramesPerPart() {
    return layout.columns().size() * layout.sliceCount() + 1;
  }

  int getFooterIndex(int partIndex) {
    return (partIndex + 1) * getFramesPerPart() - 1;
  }

  int getFrameIndex(int partIndex, int columnIndex, int sliceIndex) {
    return partIndex * getFramesPerPart() + columnIndex * layout.sliceCount() + sliceIndex;
  }
}
