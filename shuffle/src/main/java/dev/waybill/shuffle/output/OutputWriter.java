package dev.waybill.shuffle.output;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.Batch;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.Run;
import dev.waybill.shuffle.run.RunStorage;
import dev.waybill.shuffle.write.ShuffleWriter;
import dev.waybill.shuffle.write.WriterFactory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Writes the output of one attempt, which is invisible until it is committed. Not thread-safe. */
public final class OutputWriter implements AutoCloseable {
  private final ShuffleOutputs shuffle;
  private final RunStorage storage;
  private final int writerId;
  private final ShuffleWriter writer;
  private final List<Run> runs = new ArrayList<>();
  private final Set<MergedSegment> segments = new LinkedHashSet<>();

  private long byteCount;
  private boolean isClosed;

  OutputWriter(
      ShuffleOutputs shuffle, RunMerger.Target target, int writerId, WriterFactory writerFactory) {
    this.shuffle = shuffle;
    this.writerId = writerId;
    writer = writerFactory.createWriter(target.types(), target.partitionCount(), this::storeRun);
    storage = target.storage();

    if (!storage.tryRetain()) {
      throw new WaybillException(
          ErrorCode.CANCELED, "The shuffle was released before its writer started");
    }
  }

  /** Adds row {@code i} of {@code batch} to the partition {@code partitionIndexes[i]}. */
  public void writeBatch(Batch batch, int[] partitionIndexes) {
    writer.writeBatch(batch, partitionIndexes);
  }

  /** Publishes the rows as the output of an attempt, and returns their encoded size. */
  public long commitOutput(int mapIndex, int attempt) {
    writer.flushRun();

    shuffle.addOutput(mapIndex, attempt, runs, writerId, List.copyOf(segments));
    return byteCount;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      writer.close();

      storage.release();
    }
  }

  private void storeRun(EncodedRun encodedRun) {
    byteCount += encodedRun.getPageBytes();
    MergedSegment segment = shuffle.storeRun(writerId, encodedRun, runs);
    if (segment != null) {
      segments.add(segment);
    }
  }
}
