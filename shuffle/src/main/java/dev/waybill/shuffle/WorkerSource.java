package dev.waybill.shuffle;

import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.FetchRefusedException;
import dev.waybill.shuffle.output.FetchStatus;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.read.ChunkSource;

/** The outputs that a location table assigns to one worker. Every chunk must cover exactly them. */
abstract sealed class WorkerSource implements ChunkSource permits LocalSource, RemoteSource {
  final WorkerEntry worker;
  final OutputSet outputs;

  WorkerSource(WorkerEntry worker, OutputSet outputs) {
    this.worker = worker;
    this.outputs = outputs;
  }

  /** Throws unless the source read each requested output, and no other, exactly once. */
  final Chunk verifyOutputDigest(Chunk chunk) {
    long actualDigest = chunk.getHeader().outputDigest();
    if (actualDigest != outputs.digest()) {
      throw new FetchRefusedException(
          FetchStatus.OUTPUT_LOST,
          "The map outputs of the response have the digest %016x; expected %016x"
              .formatted(actualDigest, outputs.digest()));
    }
    return chunk;
  }

  final FetchFailedException createFailure(boolean isOutputLost, Throwable cause) {
    return new FetchFailedException(outputs.shuffleId(), worker, isOutputLost, cause);
  }
}
