package dev.waybill.shuffle;

import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.output.OutputStore;
import dev.waybill.shuffle.output.ServedChunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.read.Futures;
import java.io.IOException;

/** Reads the worker's own outputs on the reader's thread, without a connection. */
final class LocalSource extends WorkerSource {
  private final OutputStore store;

  private final FetchListener listener;

  LocalSource(WorkerEntry worker, OutputSet outputs, OutputStore store, FetchListener listener) {

    super(worker, outputs);
    this.store = store;

    this.listener = listener;
  }

  @Override
  public PendingChunk requestChunk(ChunkRequest request) {
    return cancellationCheck -> {
      try (ServedChunk chunk =
          Futures.awaitResult(
                  store.resolveOutputs(outputs, request.pattern(), request.maxBytes()),
                  TaskState.DISK,
                  cancellationCheck)
              .serveChunk(request, listener)) {
        return verifyOutputDigest(chunk.readChunk());
      } catch (FetchRefusedException | CorruptPageException | IOException e) {
        throw createFailure(true, e);
      }
    };
  }
}
