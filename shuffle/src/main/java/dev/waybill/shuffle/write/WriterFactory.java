package dev.waybill.shuffle.write;

import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.type.Type;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.Run;
import dev.waybill.shuffle.run.RunStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Creates writers that each buffer about {@code bufferBytes} in arrays of {@code pool}. */
public record WriterFactory(
    ArrayPool pool, long bufferBytes, PageGroups groups, PageEncoder.Use use) {
  public WriterFactory(ArrayPool pool, long bufferBytes) {
    this(pool, bufferBytes, PageGroups.NONE, PageEncoder.Use.TRANSFER);
  }

  public WriterFactory withGroups(PageGroups newGroups) {
    return new WriterFactory(pool, bufferBytes, newGroups, use);
  }

  /** Returns a factory for rows that stay on this worker, where time matters more than bytes. */
  public WriterFactory forLocalCopy() {
    return new WriterFactory(pool, bufferBytes, groups, PageEncoder.Use.LOCAL_COPY);
  }

  public ShuffleWriter createWriter(
      List<Type> types, int partitionCount, Consumer<EncodedRun> destination) {
    return new ShuffleWriter(types, partitionCount, destination, this);
  }

  /** Stores the rows that {@code producer} writes in {@code storage}, which the caller retains. */
  public List<Run> writeRuns(
      List<Type> types, int partitionCount, RunStorage storage, Consumer<ShuffleWriter> producer) {
    List<Run> runs = new ArrayList<>();
    try (ShuffleWriter writer =
        createWriter(types, partitionCount, run -> runs.add(storage.appendRun(run)))) {
      producer.accept(writer);
      writer.flushRun();
    }
    return runs;
  }

  public int getMaxRunRowCount(List<Type> types, int partitionCount) {
    return PartitionBuffer.computeCapacity(types, partitionCount, bufferBytes);
  }
}
