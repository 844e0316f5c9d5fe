package dev.waybill.worker.bucket;

import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.protocol.message.HeldBuckets;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.cache.EntryReader;
import java.util.HashSet;
import java.util.Set;

/**
 * One bucket of a layout. Its rows of each file group are one cache entry.
 *
 * <p>An entry consists of parts. A part has a frame for each slice of its first column, then those
 * of the next column. A frame is a sequence of one-column pages, which divide the rows equally in
 * all columns.
 */
public record Bucket(BucketLayout layout, int index) {
  /** Makes the entries of a layout evictable, except those of {@code held}. */
  public static void pinHeldEntries(ContentCache cache, HeldBuckets held) {
    BucketLayout layout = PlanCodec.decodeLayout(held.getLayout().toByteArray());
    Set<CacheKey> keys = new HashSet<>();
    for (HeldBuckets.Range range : held.getRangesList()) {
      for (int index = range.getStart(); index < range.getEnd(); index++) {
        var bucket = new Bucket(layout, index);
        range.getGroupIdsList().forEach(id -> keys.add(bucket.computeKey(FileGroup.ofId(id))));
      }
    }
    cache.pinOnly(layout.id(), keys);
  }

  CacheKey computeKey(FileGroup group) {
    return CacheKey.of("bucket", layout.id(), group.id(), Integer.toString(index))
        .withLayout(layout.id())
        .withSourceUri(group.source());
  }

  /** Returns whether {@code cache} has an intact entry of {@code group}. Discards a damaged one. */
  boolean verifyEntry(ContentCache cache, FileGroup group) {
    try (EntryReader entry = cache.openEntry(computeKey(group))) {
      return entry != null && entry.verifyFrames();
    }
  }

  int getFramesPerPart() {
    return layout.columns().size() * layout.sliceCount();
  }

  int getFrameIndex(int partIndex, int columnIndex, int sliceIndex) {
    return partIndex * getFramesPerPart() + columnIndex * layout.sliceCount() + sliceIndex;
  }
}
