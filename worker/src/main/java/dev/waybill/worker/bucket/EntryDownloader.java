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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the entries of a range of buckets from the store, several file groups at a time. */
record EntryDownloader(
    TaskContext context, HeldEntries held, BucketLayout layout, BucketRange range) {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryDownloader.class);

  /** Each has a buffer of at most 4 MiB. */
  private static final int DOWNLOAD_THREAD_COUNT = 4;

  private static final int LISTING_THREAD_COUNT = 16;

  private record Listing(FileGroup group, StoredGroup stored, List<StoredRange> objects) {}

  /**
   * Returns the groups of which the store lacks a required entry. If there are any, it downloads
   * nothing, so that their scan starts at once. A failed download only leaves entries missing.
   */
  List<FileGroup> downloadGroups(List<FileGroup> groups) {
    List<Listing> listings =
        BackgroundThreads.mapConcurrently(groups, LISTING_THREAD_COUNT, this::listObjects);
    List<FileGroup> missingGroups =
        listings.stream().filter(this::lacksEntry).map(Listing::group).toList();
    if (missingGroups.isEmpty()) {
      var _ =
          BackgroundThreads.mapConcurrently(listings, DOWNLOAD_THREAD_COUNT, this::downloadGroup);
    }
    return missingGroups;
  }

  private Listing listObjects(FileGroup group) {
    StoredGroup stored =
        StoredGroup.of(held.store, held.cache.getNamespace(), layout.id(), group.id());
    var listing = new Listing(group, stored, new ArrayList<>());
    runRequests(() -> listing.objects().addAll(stored.listRanges(range.start(), range.end())));
    return listing;
  }

  private boolean lacksEntry(Listing listing) {
    return !StoredGroup.findMissingBuckets(listing.objects(), range.start(), range.end()).stream()
        .mapToObj(Bucket.createKeyFunction(layout, listing.group()))
        .allMatch(held.cache::containsEntryOrWrite);
  }

  private Listing downloadGroup(Listing listing) {
    for (StoredRange object : listing.objects()) {
      runRequests(() ->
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
    return listing;
  }

  /** Fails the task only if a repetition or a scan of the table would meet the same error. */
  private void runRequests(Runnable requests) {
    try {
      requests.run();
    } catch (WaybillException e) {
      switch (e.getCode()) {
        case CANCELED, DISK_FULL, STORE_UNAVAILABLE -> throw e;
        default ->
            LOGGER.warn("Cannot download buckets of {}: {}", layout.tableUri(), e.getMessage());
      }
    }
  }
}
