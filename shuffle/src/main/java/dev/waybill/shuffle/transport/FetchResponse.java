package dev.waybill.shuffle.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.page.Chunk;

/** A received response, whose body is {@code body[0, bodyLength)} and not yet verified. */
public record FetchResponse(FetchStatus status, byte[] body, int bodyLength) {
  /** Returns the verified chunk, or throws FetchRefusedException or CorruptPageException. */
  public Chunk parseChunk() {
    if (status != FetchStatus.OK) {
      throw new FetchRefusedException(status, new String(body, 0, bodyLength, UTF_8));
    }
    return new Chunk(body, bodyLength);
  }
}
