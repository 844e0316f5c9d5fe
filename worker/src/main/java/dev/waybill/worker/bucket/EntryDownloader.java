package dev.waybill.worker.bucket;

import dev.waybill.common.error.WaybillException;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.storage.bucket.StoredGroup;
import dev.waybill.storage.bucket.StoredGroup.StoredRange;
import dev.waybill.storage.store.BackgroundThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the entries of a range of buckets from the store, several file groups at a time. */
record EntryDownloader(
    TaskContext context, HeldEntries held, BucketLayout layout, BucketRange range) {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryDownloader.class);

  /** Each has a buffer of at most 2 MiB. */
  private static final int DOWNLOAD_THREAD_COUNT = 8;

  private static final int LISTING_THREAD_COUNT = 16;

  /** The objects of one group that have some of the buckets. */
  record Listing(FileGroup group, StoredGroup stored, List<StoredRange> objects) {}

  List<Listing> listObjects(List<FileGroup> groups) {
    return BackgroundThreads.mapConcurrently(groups, LISTING_THREAD_COUNT, this::listObjects);
  }

  /** Returns whether the store or the cache has each entry of the listed group. */
  boolean isComplete(Listing listing) {
    return StoredGroup.findMissingBuckets(listing.objects(), range.start(), range.end()).stream()
        .mapToObj(Bucket.createKeyFunction(layout, listing.group()))
        .allMatch(held.cache::containsEntryOrWrite);
  }

  /**
   * Downloads the listed groups for which {@code shouldDownload} is true at their turn. Returns
   * those with an object that could not be read, whose entries another object may have supplied.
   */
  List<FileGroup> downloadGroups(List<Listing> listings, BooleanSupplier shouldDownload) {
    return BackgroundThreads.mapConcurrently(
            listings,
            DOWNLOAD_THREAD_COUNT,
            listing ->
                !shouldDownload.getAsBoolean() || tryDownloadGroup(listing)
                    ? List.<FileGroup>of()
                    : List.of(listing.group()))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private Listing listObjects(FileGroup group) {
    StoredGroup stored =
        StoredGroup.of(held.store, held.cache.getNamespace(), layout.id(), group.id());
    var listing = new Listing(group, stored, new ArrayList<>());
    boolean _ =
        tryRunRequests(
            () -> listing.objects().addAll(stored.listRanges(range.start(), range.end())));
    return listing;
  }

  private boolean tryDownloadGroup(Listing listing) {
    boolean hasSucceeded = true;
    for (StoredRange object : listing.objects()) {
      hasSucceeded &=
          tryRunRequests(() ->
              listing
                  .stored()
                  .downloadEntries(
                      object,
                      held.cache,
                      range.start(),
                      range.end(),
                      Bucket.createKeyFunction(layout, listing.group()),
                      byteCount -> {
                        context.checkCanceled();
                        held.downloadedBytes.add(byteCount);
                      }));
    }
    return hasSucceeded;
  }

  /** Fails the task only if a repetition or a scan of the table would meet the same error. */
  private boolean tryRunRequests(Runnable requests) {
    try {
      requests.run();
      return true;
    } catch (WaybillException e) {
      switch (e.getCode()) {
        case CANCELED, DISK_FULL, STORE_UNAVAILABLE -> throw e;
        default ->
            LOGGER.warn("Cannot download buckets of {}: {}", layout.tableUri(), e.getMessage());
      }
      return false;
    }
  }
}
