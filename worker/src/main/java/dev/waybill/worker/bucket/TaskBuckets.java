package dev.waybill.worker.bucket;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.TaskContext;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.protocol.TaskInput;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.write.WriterFactory;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.cache.EntryReader;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The buckets that one attempt reads. The first task on a worker that requires a bucket fetches it
 * from the shared shuffle into the cache, and all tasks read it from there.
 */
public final class TaskBuckets implements AutoCloseable {
  /** A larger buffer gives larger frames. */
  private static final long MAX_BUFFER_BYTES = 96 << 20;

  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);

  private static final LoadingCache<List<Object>, Lock> FETCH_LOCKS =
      Caffeine.newBuilder().weakValues().build(_ -> new ReentrantLock());

  /** Reads one partition of a shuffle. */
  @FunctionalInterface
  public interface PartitionFetcher {
    void fetchPartition(PlanStageId stageId, List<Type> types, int partitionIndex, BatchSink sink);
  }

  private final TaskContext context;
  private final ContentCache cache;
  private final FrameCache frameCache;
  private final WriterFactory writers;
  private final EntryCopier copier;
  private final PartitionFetcher fetcher;
  private final int bucketIndex;
  private final TaskInput input;
  private final IdentityHashMap<Scan, BucketReader> readers = new IdentityHashMap<>();

  public TaskBuckets(
      TaskContext context,
      ContentCache cache,
      FrameCache frameCache,
      ShuffleService shuffle,
      PartitionFetcher fetcher,
      TaskInput input) {
    this.context = context;
    this.cache = cache;
    this.frameCache = frameCache;
    writers = shuffle.getWriterFactory();
    copier = new EntryCopier(cache, shuffle);
    this.fetcher = fetcher;
    this.input = input;
    bucketIndex =
        input.partitionStart() / Math.max(1, input.partitionEnd() - input.partitionStart());
  }

  /** Opens the buckets of all scans, so that a successful task proves that they are cached. */
  public void openBuckets(PlanNode root) {
    for (Scan scan : root.findNodes(Scan.class)) {
      BucketSource source = scan.buckets();
      if (source != null && !readers.containsKey(scan)) {
        var bucket = new Bucket(source.layout(), bucketIndex);
        var reader =
            new BucketReader(
                bucket, scan.getFields(), frameCache, writers.pool(), context.getReadCounters());
        readers.put(scan, reader);
        source.groups().forEach(group -> reader.addEntry(openEntry(bucket, group, source)));
      }
    }
  }

  /** Caches the buckets of all scans, and replaces their damaged entries. */
  public void repairBuckets(PlanNode root) {
    for (BucketSource source : Scan.findBucketSources(root)) {
      var bucket = new Bucket(source.layout(), bucketIndex);
      for (FileGroup group : source.groups()) {
        try (EntryReader entry = cache.openEntry(bucket.computeKey(group))) {
          if (entry != null) {
            var _ = entry.verifyFrames();
          }
        }
      }
    }
    openBuckets(root);
  }

  public void readSlice(Scan scan, int sliceIndex, BatchSink sink) {
    int storedSliceCount = Objects.requireNonNull(scan.buckets()).layout().sliceCount();
    int width =
        input.partitionsPerSlice()
            * storedSliceCount
            / (input.partitionEnd() - input.partitionStart());
    Objects.requireNonNull(readers.get(scan))
        .readSlices(
            sliceIndex * width,
            Math.min(storedSliceCount, (sliceIndex + 1) * width),
            sink,
            context::checkCanceled);
  }

  @Override
  public void close() {
    readers.values().forEach(BucketReader::close);
  }

  private EntryReader openEntry(Bucket bucket, FileGroup group, BucketSource source) {
    CacheKey key = bucket.computeKey(group);

    EntryReader entry = cache.openEntry(key);
    if (entry == null) {
      fetchMissingGroups(bucket, source);
      entry = cache.openEntry(key);
    }
    if (entry == null) {
      throw new WaybillException(
          source.shuffledGroups().contains(group)
              ? ErrorCode.SHARED_SHUFFLE_FAILED
              : ErrorCode.BUCKET_LOST,
          "The cache lacks bucket %d of %s".formatted(bucketIndex, source.layout().tableUri()));
    }
    return entry;
  }

  private void fetchMissingGroups(Bucket bucket, BucketSource source) {
    Lock lock = FETCH_LOCKS.get(List.of(cache, bucket));
    try (var _ = TaskTimer.enterState(TaskState.OTHER_TASK)) {
      while (!Uninterruptibles.tryLockUninterruptibly(lock, CANCELLATION_CHECK_INTERVAL)) {
        context.checkCanceled();
      }
    }
    try {
      // A failed open removes an entry whose file is missing or damaged from the index.
      source.groups().stream()
          .map(group -> cache.openEntry(bucket.computeKey(group)))
          .filter(Objects::nonNull)
          .forEach(EntryReader::close);
      WorkerEntry peer = input.bucketPeer();
      if (peer != null) {
        copier.copyMissingEntries(
            peer,
            source.groups().stream().map(bucket::computeKey).toList(),
            context::checkCanceled);
      }
      if (!source.shuffledGroups().stream()
          .allMatch(group -> cache.containsEntry(bucket.computeKey(group)))) {
        fetchBucket(bucket, source);
      }
    } finally {
      lock.unlock();
    }
  }

  private void fetchBucket(Bucket bucket, BucketSource source) {
    try (MemoryReservation reservation = context.getMemoryPool().createReservation()) {
      long bufferBytes = MAX_BUFFER_BYTES;
      // The task's own shuffle writer has not started, so its share of the heap is free.
      while (bufferBytes > writers.bufferBytes()
          && !reservation.tryResize(bufferBytes - writers.bufferBytes())) {
        bufferBytes /= 2;
      }
      List<Type> types =
          Stream.concat(source.layout().columns().stream().map(Field::type), Stream.of(Type.BIGINT))
              .toList();
      try (var writer =
          new BucketWriter(bucket, source.shuffledGroups(), cache, writers.pool(), bufferBytes)) {
        fetcher.fetchPartition(source.getShuffleStageId(), types, bucketIndex, writer);
        writer.commitEntries();
      }
    }
  }
}
