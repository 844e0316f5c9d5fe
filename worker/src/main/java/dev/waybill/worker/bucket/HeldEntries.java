package dev.waybill.worker.bucket;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.protocol.message.HeldBuckets;
import dev.waybill.storage.bucket.StoredGroup;
import dev.waybill.storage.bucket.StoredGroup.StoredRange;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.worker.upload.StoreUploader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The entries for which the coordinator relies on this worker. They stay pinned. Those of a stored
 * layout are uploaded, or downloaded when a task first opens them. No upload is reported: a
 * download finds out what the store has. Thread-safe.
 */
public final class HeldEntries {
  /**
   * The processor time that the loss of an entry costs, in nanoseconds per byte. A scan takes 20,
   * and reads the rows of all workers, of which a small cluster has about 10.
   */
  private static final double UPLOAD_VALUE = 200;

  private static final int MAX_LISTED_OBJECT_COUNT = 16_384;

  final ContentCache cache;

  /**
   * The objects of each directory that a download has listed, with the footers that it has read.
   */
  final Cache<String, List<StoredRange>> listings =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_LISTED_OBJECT_COUNT)
          .<String, List<StoredRange>>weigher((_, objects) -> 1 + objects.size())
          .build();

  private final ObjectStore store;
  final LongAdder downloadedBytes = new LongAdder();
  private final StoreUploader uploader;
  private final LongAdder uploadedBytes = new LongAdder();

  private final Set<String> storedLayoutIds = new HashSet<>();

  /** By layout and group id, the held buckets whose upload was submitted. */
  private final Map<String, Map<String, BitSet>> submittedBuckets = new HashMap<>();

  /**
   * By layout and group id, the buckets that this worker has built and not uploaded. An object that
   * has them may be damaged, so they are uploaded whatever the store lists.
   */
  private final Map<String, Map<String, BitSet>> builtBuckets = new HashMap<>();

  public HeldEntries(ContentCache cache, ObjectStore store, StoreUploader uploader) {
    this.cache = cache;
    this.store = store;
    this.uploader = uploader;
  }

  public long getDownloadedBytes() {
    return downloadedBytes.sum();
  }

  public long getUploadedBytes() {
    return uploadedBytes.sum();
  }

  public synchronized void pinLayouts(Set<String> layoutIds) {
    cache.pinLayouts(layoutIds);
    storedLayoutIds.retainAll(layoutIds);
    submittedBuckets.keySet().retainAll(layoutIds);
    builtBuckets.keySet().retainAll(layoutIds);
  }

  /** Makes the entries of a layout evictable, except those of {@code held}. */
  public synchronized void holdEntries(HeldBuckets held) {
    BucketLayout layout = PlanCodec.decodeLayout(held.getLayout().toByteArray());
    if (held.getIsStored()) {
      storedLayoutIds.add(layout.id());
    } else {
      storedLayoutIds.remove(layout.id());
    }
    Set<CacheKey> keys = new HashSet<>();
    Set<String> groupIds = new HashSet<>();
    Map<String, BitSet> bucketsByGroupId = new LinkedHashMap<>();
    for (HeldBuckets.Range range : held.getRangesList()) {
      for (String groupId : range.getGroupIdsList()) {
        groupIds.add(groupId);
        IntStream.range(range.getStart(), range.getEnd())
            .mapToObj(Bucket.createKeyFunction(layout, FileGroup.ofId(groupId)))
            .forEach(keys::add);
        if (range.getIsStored()) {
          bucketsByGroupId
              .computeIfAbsent(groupId, _ -> new BitSet())
              .set(range.getStart(), range.getEnd());
        }
      }
    }
    cache.pinOnly(layout.id(), keys);
    builtBuckets.computeIfAbsent(layout.id(), _ -> new HashMap<>()).keySet().retainAll(groupIds);
    Map<String, BitSet> previous =
        Objects.requireNonNullElse(submittedBuckets.put(layout.id(), bucketsByGroupId), Map.of());
    bucketsByGroupId.forEach((groupId, bucketIndexes) -> {
      var addedIndexes = (BitSet) bucketIndexes.clone();
      addedIndexes.andNot(previous.getOrDefault(groupId, new BitSet()));
      for (int start = addedIndexes.nextSetBit(0); start >= 0; ) {
        int end = addedIndexes.nextClearBit(start);
        submitUpload(layout, FileGroup.ofId(groupId), start, end);
        start = addedIndexes.nextSetBit(end);
      }
    });
  }

  synchronized boolean isStored(BucketLayout layout) {
    return storedLayoutIds.contains(layout.id());
  }

  /** Returns whether the log names this worker as the holder of an entry of a stored layout. */
  synchronized boolean holdsStoredEntry(Bucket bucket, FileGroup group) {
    BitSet bucketIndexes =
        submittedBuckets.getOrDefault(bucket.layout().id(), Map.of()).get(group.id());
    return bucketIndexes != null && bucketIndexes.get(bucket.index());
  }

  StoredGroup getStoredGroup(BucketLayout layout, FileGroup group) {
    return StoredGroup.of(store, cache.getNamespace(), layout.id(), group.id());
  }

  synchronized void recordBuild(BucketLayout layout, List<FileGroup> groups, BucketRange range) {
    groups.forEach(group -> getBuiltBuckets(layout, group).set(range.start(), range.end()));
  }

  private BitSet getBuiltBuckets(BucketLayout layout, FileGroup group) {
    return builtBuckets
        .computeIfAbsent(layout.id(), _ -> new HashMap<>())
        .computeIfAbsent(group.id(), _ -> new BitSet());
  }

  private void submitUpload(BucketLayout layout, FileGroup group, int start, int end) {
    BitSet builtIndexes = getBuiltBuckets(layout, group);
    boolean isBuiltHere = !builtIndexes.get(start, end).isEmpty();
    builtIndexes.clear(start, end);
    StoredGroup target = getStoredGroup(layout, group);
    var _ =
        uploader.submitUpload(
            UPLOAD_VALUE,
            () ->
                uploadedBytes.add(
                    target.uploadEntries(
                        cache,
                        isBuiltHere ? List.of() : target.listRanges(start, end),
                        start,
                        end,
                        Bucket.createKeyFunction(layout, group))));
  }
}
