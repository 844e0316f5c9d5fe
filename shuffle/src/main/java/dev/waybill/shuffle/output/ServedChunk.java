package dev.waybill.shuffle.output;

import dev.waybill.shuffle.run.ChunkPlan;
import dev.waybill.shuffle.run.RunStorage;

/** A planned chunk whose segments stay readable until it is closed, exactly once. */
public record ServedChunk(ChunkPlan plan, RunStorage storage) implements AutoCloseable {
  @Override
  public void close() {
    storage.release();
  }
}
