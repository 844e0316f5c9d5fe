package dev.waybill.worker.upload;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.shuffle.FetchFailedException;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.read.ChunkSource;
import dev.waybill.shuffle.read.Futures;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/**
 * Reads the map outputs that an {@link OutputUploader} has copied to the store. Thread-safe.
 *
 * <p>A source reads objects of its writer's directory that together hold exactly the requested
 * outputs. It verifies their incarnation, their digests and all checksums. After any failure the
 * outputs count as lost, so a damaged or unavailable store costs only their recomputation.
 */
public final class UploadedOutputs implements AutoCloseable {
  private static final int TAIL_BYTES = 8 << 10;

  /** Each lost writer of an input costs a listing, and two requests per object. */
  private static final int THREAD_COUNT = 32;

  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;
  private static final int MAX_CACHED_LISTING_COUNT = 256;

  /** Adjacent slices and tasks usually read the same chunk. */
  private static final long MAX_CACHED_CHUNK_BYTES = 8 << 20;

  private record StoredObject(ObjectInfo info, OutputIndex index, long outputDigest) {}

  private record ChunkKey(ObjectInfo object, long outputDigest, OutputIndex.Entry entry) {}

  private record ListingKey(UUID incarnation, long outputDigest) {}

  private final ObjectStore store;
  private final ExecutorService threads =
      ThreadPools.createPool(
          THREAD_COUNT,
          IDLE_THREAD_TIMEOUT_SECONDS,
          Thread.ofPlatform().name("store-output-", 0).daemon().factory());
  private final Cache<ListingKey, CompletableFuture<List<StoredObject>>> listings =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_LISTING_COUNT).build();
  private final Cache<ChunkKey, CompletableFuture<Chunk>> chunks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_CHUNK_BYTES)
          .<ChunkKey, CompletableFuture<Chunk>>weigher((key, _) -> key.entry().byteLength())
          .build();

  public UploadedOutputs(ObjectStore store) {
    this.store = store;
  }

  /** Returns the source of {@code outputs}, which a table assigns to the store's {@code holder}. */
  public ChunkSource createSource(WorkerEntry holder, OutputSet outputs) {
    return request -> {
      CompletableFuture<Chunk> response =
          loadOnce(
                  listings,
                  new ListingKey(outputs.incarnation(), outputs.digest()),
                  () -> listObjects(outputs))
              .thenCompose(objects -> readSlice(objects, outputs, request))
              .exceptionally(failure -> {
                throw new FetchFailedException(
                    outputs.shuffleId(), holder, true, WaybillException.from(failure));
              });
      return new ChunkSource.PendingChunk() {
        @Override
        public Chunk awaitChunk(Runnable cancellationCheck) {
          return Futures.awaitResult(response, TaskState.STORE, cancellationCheck);
        }

        @Override
        public CompletableFuture<?> getArrival() {
          return response;
        }
      };
    };
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /**
   * Returns the end of the slices that one response has. A stored chunk has many slices, so reading
   * them one at a time would download it again for each.
   */
  private static int selectEnd(List<StoredObject> objects, ChunkRequest request) {
    PartitionRange range = request.range();
    int sliceCount = 1;
    while (sliceCount < range.getSliceCount()
        && fitsInResponse(
            objects,
            request,
            range.getSliceStart(Math.min(range.getSliceCount(), 2 * sliceCount)))) {
      sliceCount = Math.min(range.getSliceCount(), 2 * sliceCount);
    }
    return range.getSliceStart(sliceCount);
  }

  /** Assumes that the partitions of a stored chunk have equal sizes. */
  private static boolean fitsInResponse(List<StoredObject> objects, ChunkRequest request, int end) {
    int start = request.range().start();
    long readBytes = 0;
    double selectedBytes = 0;
    for (StoredObject object : objects) {
      for (OutputIndex.Entry entry : object.index().findEntries(start, end)) {
        readBytes += entry.byteLength();
        selectedBytes +=
            (double) entry.byteLength()
                * (Math.min(end, entry.partitionEnd()) - Math.max(start, entry.partitionStart()))
                / (entry.partitionEnd() - entry.partitionStart());
      }
    }
    return selectedBytes <= request.maxBytes()
        && readBytes <= request.maxBytes() + MAX_CACHED_CHUNK_BYTES;
  }

  /**
   * Returns pages of the first slices of {@code request}. A cursor counts the chunks of one slice.
   */
  private CompletableFuture<Chunk> readSlice(
      List<StoredObject> objects, OutputSet outputs, ChunkRequest request) {
    int start = request.range().start();
    int end =
        request.cursor() == 0 ? selectEnd(objects, request) : request.range().getSliceStart(1);
    boolean isOneSlice = end == request.range().getSliceStart(1);
    List<ChunkKey> keys =
        objects.stream()
            .flatMap(object ->
                object.index().findEntries(start, end).stream()
                    .map(entry -> new ChunkKey(object.info(), object.outputDigest(), entry)))
            .toList();
    List<CompletableFuture<List<Chunk>>> parts = new ArrayList<>();
    int keyIndex = (int) request.cursor();
    for (long byteCount = 0;
        keyIndex < keys.size() && (!isOneSlice || byteCount < request.maxBytes());
        keyIndex++) {
      ChunkKey key = keys.get(keyIndex);
      parts.add(
          loadOnce(chunks, key, () -> CompletableFuture.supplyAsync(() -> readChunk(key), threads))
              .thenApply(List::of));
      byteCount += key.entry().byteLength();
    }
    var header =
        new Chunk.Header(
            outputs.digest(), keys.hashCode(), keyIndex < keys.size() ? keyIndex : 0, start, end);
    return Futures.concatenateResults(parts).thenApply(stored -> Chunk.selectPages(header, stored));
  }

  private CompletableFuture<List<StoredObject>> listObjects(OutputSet outputs) {
    return CompletableFuture.supplyAsync(
            () ->
                store.listObjects(
                    StoreKeys.getOutputDirectory(outputs.shuffleId(), outputs.incarnation())),
            threads)
        .thenCompose(objects ->
            Futures.concatenateResults(
                objects.stream()
                    .map(object ->
                        CompletableFuture.supplyAsync(
                            () -> List.of(readIndex(object, outputs)), threads))
                    .toList()))
        .thenApply(objects -> selectObjects(objects, outputs));
  }

  /** After a failover or a lost reply, a later object repeats the outputs of earlier ones. */
  private static List<StoredObject> selectObjects(List<StoredObject> objects, OutputSet outputs) {
    Set<Long> missingIds = new HashSet<>(Longs.asList(outputs.outputIds()));
    List<StoredObject> selected = new ArrayList<>();
    for (StoredObject object : objects.reversed()) {
      if (object.index().incarnation().equals(outputs.incarnation())
          && missingIds.containsAll(object.index().outputIds())) {
        object.index().outputIds().forEach(missingIds::remove);
        selected.add(object);
      }
    }
    if (!missingIds.isEmpty()) {
      throw new WaybillException(
          ErrorCode.FETCH_FAILED,
          "%d objects do not hold exactly the %d requested outputs"
              .formatted(objects.size(), outputs.outputIds().length));
    }
    return selected;
  }

  private StoredObject readIndex(ObjectInfo object, OutputSet outputs) {
    byte[] tail = readTail(object, (int) Math.min(TAIL_BYTES, object.size()));
    int length = OutputIndex.decodeLength(tail, object.size());
    OutputIndex index =
        OutputIndex.decodeIndex(
            length <= tail.length
                ? Arrays.copyOfRange(tail, tail.length - length, tail.length)
                : readTail(object, length));
    return new StoredObject(
        object, index, outputs.withOutputIds(Longs.toArray(index.outputIds())).digest());
  }

  private byte[] readTail(ObjectInfo object, int length) {
    return readBytes(object, object.size() - length, length);
  }

  private Chunk readChunk(ChunkKey key) {
    OutputIndex.Entry entry = key.entry();
    byte[] bytes = readBytes(key.object(), entry.offset(), entry.byteLength());
    var chunk = new Chunk(bytes, bytes.length);
    if (ByteBuffer.wrap(bytes).getInt() != entry.headerChecksum()
        || chunk.getHeader().outputDigest() != key.outputDigest()) {
      throw new CorruptPageException(
          "Offset %d of %s has another chunk than its index names"
              .formatted(entry.offset(), key.object().key()));
    }
    return chunk;
  }

  private byte[] readBytes(ObjectInfo object, long offset, int length) {
    byte[] bytes = new byte[length];
    try (ObjectReader reader = store.openReader(object)) {
      reader.readFully(offset, bytes, 0, length);
    }
    return bytes;
  }

  /** Shares a pending or successful load, and repeats one that has failed. */
  private static <K, V> CompletableFuture<V> loadOnce(
      Cache<K, CompletableFuture<V>> cache, K key, Supplier<CompletableFuture<V>> loader) {
    return cache
        .asMap()
        .compute(
            key,
            (_, known) -> known == null || known.isCompletedExceptionally() ? loader.get() : known);
  }
}
