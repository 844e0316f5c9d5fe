package dev.waybill.shuffle;

import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.read.Futures;
import dev.waybill.shuffle.transport.FetchResponse;
import dev.waybill.shuffle.transport.ShuffleClient;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** The transfer of one file from another worker. Its first request is sent at once. */
public final class FileDownload {
  /** With the file size and the padding, a response fits in a pooled array of 512 KiB. */
  private static final int REQUEST_BYTES = 511 << 10;

  private static final int MAX_PENDING_REQUEST_COUNT = 8;

  /** A busy server may return only the first bytes of a range. */
  private record Request(long offset, long endOffset, Future<FetchResponse> response) {}

  private final ShuffleClient client;
  private final ArrayPool pool;
  private final WorkerEntry worker;
  private final UUID contentId;
  private final Deque<Request> requests = new ArrayDeque<>();
  private long requestedBytes;

  FileDownload(ShuffleClient client, ArrayPool pool, WorkerEntry worker, UUID contentId) {
    this.client = client;
    this.pool = pool;
    this.worker = worker;
    this.contentId = contentId;
    sendRequest();
  }

  /**
   * Passes the bytes to {@code sink} in order. Returns false if the file or its worker is
   * unavailable.
   */
  @SuppressWarnings("ByteBufferBackingArray") // The body wraps a whole pooled array.
  public boolean tryReadBytes(Consumer<ByteBuffer> sink, Runnable cancellationCheck) {
    while (!requests.isEmpty()) {
      cancellationCheck.run();
      Request request = requests.removeFirst();
      ByteBuffer body;
      try {
        body = Futures.awaitResult(request.response(), cancellationCheck).getBody();
      } catch (FetchRefusedException | UncheckedIOException _) {
        return false;
      }
      long fileSize = body.getLong();
      long nextOffset = request.offset() + body.remaining();
      if (nextOffset < Math.min(fileSize, request.endOffset())) {
        requests.addFirst(requestRange(nextOffset, request.endOffset()));
      }
      while (requestedBytes < fileSize && requests.size() < MAX_PENDING_REQUEST_COUNT) {
        sendRequest();
      }
      sink.accept(body);
      pool.releaseArray(body.array());
    }
    return true;
  }

  private void sendRequest() {
    requests.addLast(requestRange(requestedBytes, requestedBytes + REQUEST_BYTES));
    requestedBytes += REQUEST_BYTES;
  }

  private Request requestRange(long offset, long endOffset) {
    return new Request(
        offset,
        endOffset,
        client.fetchFileRange(worker, contentId, offset, (int) (endOffset - offset)));
  }
}
