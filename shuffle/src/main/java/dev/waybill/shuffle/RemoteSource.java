package dev.waybill.shuffle;

import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.read.Futures;
import dev.waybill.shuffle.transport.FetchResponse;
import dev.waybill.shuffle.transport.ShuffleClient;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Fetches chunks from another worker. A chunk is verified as a whole before any of its rows are
 * used, so repeating its request after a transient fault repeats no row. Thread-safe.
 */
final class RemoteSource extends WorkerSource {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final ShuffleClient client;
  private volatile boolean isDigestKnown;

  RemoteSource(WorkerEntry worker, OutputSet outputs, ShuffleClient client) {
    super(worker, outputs);
    this.client = client;
  }

  @Override
  public PendingChunk requestChunk(ChunkRequest request) {
    CompletableFuture<FetchResponse> response =
        sendRequest(isDigestKnown ? outputs.withoutOutputIds() : outputs, request);
    return new PendingChunk() {
      @Override
      public Chunk awaitChunk(Runnable cancellationCheck) {
        return awaitResponse(request, response, cancellationCheck);
      }

      @Override
      public CompletableFuture<?> getArrival() {
        return response;
      }
    };
  }

  /**
   * Only a task waits beyond one timeout, because the leader cancels it if the source is replaced.
   */
  private CompletableFuture<FetchResponse> sendRequest(OutputSet requested, ChunkRequest request) {
    return SourceWaitPolicy.CURRENT.isBound()
        ? client.fetchChunkWithRetries(worker, requested, request)
        : client.fetchChunk(worker, requested, request);
  }

  private Chunk awaitResponse(
      ChunkRequest request, Future<FetchResponse> firstResponse, Runnable cancellationCheck) {
    int failureCount = 0;
    for (Future<FetchResponse> response = firstResponse;
        ;
        response = sendRequest(outputs, request)) {
      try {
        Chunk chunk =
            verifyOutputDigest(Futures.awaitResult(response, cancellationCheck).parseChunk());
        isDigestKnown = true;
        return chunk;
      } catch (FetchRefusedException e) {
        if (e.getStatus() != FetchStatus.UNKNOWN_DIGEST) {
          throw createFailure(true, e);
        }
      } catch (CorruptPageException e) {
        if (++failureCount == MAX_ATTEMPT_COUNT) {
          throw createFailure(true, e);
        }
      } catch (UncheckedIOException e) {
        if (++failureCount == MAX_ATTEMPT_COUNT || e.getCause() instanceof SocketTimeoutException) {
          throw createFailure(false, e);
        }
      }
      cancellationCheck.run();
    }
  }
}
