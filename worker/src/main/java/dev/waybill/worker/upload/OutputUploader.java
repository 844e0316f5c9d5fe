package dev.waybill.worker.upload;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.primitives.Longs;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.metadata.StageId;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.output.OutputStore.ResolvedOutputs;
import dev.waybill.shuffle.output.ServedChunk;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.ReadPattern;
import dev.waybill.shuffle.read.Futures;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Copies sets of this incarnation's map outputs to the store, one object per set. Thread-safe. */
public final class OutputUploader {
  /** A reader of few partitions reads a whole chunk. */
  private static final int MIN_CHUNK_BYTES = 256 << 10;

  private static final int MAX_CHUNK_BYTES = 2 << 20;

  /** The pages that cross the end of a chunk are encoded again, which costs about this per run. */
  private static final long CHUNK_BYTES_PER_RUN = 32 << 10;

  private final ObjectStore store;
  private final ShuffleService shuffle;
  private final StoreUploader uploader;
  private final AtomicLong objectCount = new AtomicLong();
  private final Table<StageId, String, CompletableFuture<Void>> unfinishedUploads =
      HashBasedTable.create();

  public OutputUploader(ObjectStore store, ShuffleService shuffle, StoreUploader uploader) {
    this.store = store;
    this.shuffle = shuffle;
    this.uploader = uploader;
  }

  /**
   * Returns the size of the object, once it is durable. The result of a withdrawn upload never
   * completes.
   *
   * @param value see {@link StoreUploader#submitUpload}
   */
  public synchronized CompletableFuture<Long> uploadOutputs(OutputSet outputs, double value) {
    // Readers prefer later objects, so the names ascend.
    String key =
        "%s/%016x"
            .formatted(
                StoreKeys.getOutputDirectory(outputs.shuffleId(), outputs.incarnation()),
                objectCount.incrementAndGet());
    var objectSize = new CompletableFuture<Long>();
    CompletableFuture<Void> upload =
        uploader.submitUpload(value, () -> objectSize.complete(writeObject(key, outputs)));
    unfinishedUploads.put(outputs.shuffleId(), key, upload);
    var _ =
        upload.whenComplete((_, failure) -> {
          forgetUpload(outputs.shuffleId(), key);
          if (failure != null && !upload.isCancelled()) {
            objectSize.completeExceptionally(failure);
          }
        });
    return objectSize;
  }

  /**
   * Withdraws the queued uploads of a released shuffle. A running one either fails silently or
   * reports its object, which the leader then deletes.
   */
  public synchronized void cancelUploads(StageId shuffleId) {
    List.copyOf(unfinishedUploads.row(shuffleId).values()).forEach(upload -> upload.cancel(false));
  }

  private synchronized void forgetUpload(StageId shuffleId, String key) {
    unfinishedUploads.remove(shuffleId, key);
  }

  private long writeObject(String key, OutputSet outputs) {
    ResolvedOutputs resolved =
        Futures.awaitResult(
            shuffle.getStore().resolveOutputs(outputs, ReadPattern.SEQUENTIAL, 0), () -> {});
    int maxBytes =
        Math.clamp(
            CHUNK_BYTES_PER_RUN * resolved.runs().getRuns().size(),
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
    int partitionCount = resolved.shuffle().getPartitionCount();
    List<OutputIndex.Entry> entries = new ArrayList<>();
    try (ObjectWriter writer = store.createUnverifiedObject(key)) {
      long offset = 0;
      long cursor = 0;
      for (int start = 0; start < partitionCount; ) {
        var request =
            new ChunkRequest(new PartitionRange(start, partitionCount, 1), cursor, maxBytes);
        ByteOutput bytes;
        try (ServedChunk served = resolved.serveChunk(request, FetchListener.NONE)) {
          bytes = served.readTrimmedBytes();
        }
        Chunk.Header header = new Chunk(bytes.getArray(), bytes.getSize()).getHeader();
        writer.write(bytes.getArray(), 0, bytes.getSize());
        entries.add(
            new OutputIndex.Entry(
                start,
                header.partitionEnd(),
                offset,
                bytes.getSize(),
                ByteBuffer.wrap(bytes.getArray()).getInt()));
        offset += bytes.getSize();
        cursor = header.nextCursor();
        start = cursor == 0 ? header.partitionEnd() : start;
      }
      writer.write(
          new OutputIndex(outputs.incarnation(), Longs.asList(outputs.outputIds()), entries)
              .encodeIndex());
      return writer.commit().size();
    } catch (IOException e) {
      throw WaybillException.fromIoFailure(
          "Cannot read the outputs of shuffle " + outputs.shuffleId(), e);
    }
  }
}
