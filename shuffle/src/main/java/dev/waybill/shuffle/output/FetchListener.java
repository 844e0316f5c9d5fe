package dev.waybill.shuffle.output;

import dev.waybill.shuffle.page.ChunkRequest;
import java.util.UUID;

/** Observes the chunks that a worker serves, to itself too. Implementations are thread-safe. */
@FunctionalInterface
public interface FetchListener {
  FetchListener NONE = (_, _, _) -> {};

  /** Called before {@code writerIncarnation}'s data is sent in response to {@code outputs}. */
  void onChunkServed(UUID writerIncarnation, OutputSet outputs, ChunkRequest request);
}
