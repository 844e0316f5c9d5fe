package dev.waybill.worker.bucket;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.shuffle.FileDownload;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.cache.EntryReader;
import dev.waybill.storage.cache.EntryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Copies cache entries between workers, as whole files. Their readers verify the checksums. */
public record EntryCopier(ContentCache cache, ShuffleService shuffle) {
  private static final int MAX_CONCURRENT_DOWNLOAD_COUNT = 16;

  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);
  private static final LoadingCache<List<Object>, Lock> BUCKET_LOCKS =
      Caffeine.newBuilder().weakValues().build(_ -> new ReentrantLock());

  /** Lets other workers copy the entries of {@code cache}. */
  public void serveEntries() {
    shuffle.setFileSource(id ->
        cache.openEntryFile(
            new CacheKey(id.getMostSignificantBits(), id.getLeastSignificantBits(), "")));
  }

  /**
   * Copies the missing entries of {@code bucket}, and returns their keys. Tasks that need the same
   * ones copy them once.
   *
   * @param fallback runs if {@code peers} lack some
   */
  List<CacheKey> copyBucket(
      List<WorkerEntry> peers,
      Bucket bucket,
      List<FileGroup> groups,
      Runnable fallback,
      Runnable cancellationCheck) {
    Lock lock = BUCKET_LOCKS.get(List.of(cache, bucket));
    try (var _ = TaskTimer.enterState(TaskState.OTHER_TASK)) {
      while (!Uninterruptibles.tryLockUninterruptibly(lock, CANCELLATION_CHECK_INTERVAL)) {
        cancellationCheck.run();
      }
    }
    try {
      List<CacheKey> keys = groups.stream().map(bucket::computeKey).toList();
      // A failed open removes an entry whose file is missing or damaged from the index.
      keys.stream().map(cache::openEntry).filter(Objects::nonNull).forEach(EntryReader::close);
      List<CacheKey> missingKeys = keys.stream().filter(key -> !cache.containsEntry(key)).toList();
      peers.forEach(peer -> copyMissingEntries(peer, missingKeys, cancellationCheck));
      if (!missingKeys.stream().allMatch(cache::containsEntry)) {
        fallback.run();
      }
      return missingKeys;
    } finally {
      lock.unlock();
    }
  }

  /** Copies those of {@code keys} that {@code peer} has and {@code cache} lacks. */
  public void copyMissingEntries(
      WorkerEntry peer, List<CacheKey> keys, Runnable cancellationCheck) {
    List<CacheKey> missingKeys = keys.stream().filter(key -> !cache.containsEntry(key)).toList();
    for (List<CacheKey> batch : Lists.partition(missingKeys, MAX_CONCURRENT_DOWNLOAD_COUNT)) {
      List<FileDownload> downloads =
          batch.stream()
              .map(key -> shuffle.startDownload(peer, new UUID(key.high(), key.low())))
              .toList();
      for (int index = 0; index < batch.size(); index++) {
        try (EntryWriter writer = cache.createPlannedEntry(batch.get(index))) {
          if (writer != null
              && downloads.get(index).tryReadBytes(writer::appendCopiedBytes, cancellationCheck)) {
            writer.commitCopy();
          }
        }
      }
    }
  }
}
