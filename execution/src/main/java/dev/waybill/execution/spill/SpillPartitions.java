package dev.waybill.execution.spill;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.RowHasher;
import java.util.Arrays;
import java.util.List;

/** Distributes rows over spill files by a hash of their keys that is independent at each level. */
public final class SpillPartitions implements BatchSink, AutoCloseable {
  private static final int PARTITION_COUNT = 16;

  private final int[] keyIndexes;
  private final RowHasher hasher;
  private final SpillFile[] files = new SpillFile[PARTITION_COUNT];
  private final int[] rowPartitions = new int[Batch.MAX_ROW_COUNT];
  private final int[] rowsByPartition = new int[Batch.MAX_ROW_COUNT];
  private final int[] partitionOffsets = new int[PARTITION_COUNT + 1];
  private long rowCount;

  /** {@code level} is the number of times that the rows were partitioned to disk before. */
  public SpillPartitions(TaskContext context, List<Type> types, int[] keyIndexes, int level) {
    this.keyIndexes = keyIndexes;
    List<Type> keyTypes = Arrays.stream(keyIndexes).mapToObj(types::get).toList();
    this.hasher = new RowHasher(keyTypes, RowHasher.SPILL_SEED + level);
    var writer = new SpillWriter();
    Arrays.setAll(files, _ -> new SpillFile(context, types, writer));
  }

  public int getPartitionCount() {
    return files.length;
  }

  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void addBatch(Batch batch) {
    rowCount += batch.rowCount();
    Vector[] keys = batch.selectColumns(keyIndexes).columns();
    hasher.computePartitions(keys, batch.rowCount(), files.length, rowPartitions);
    Selections.groupRows(
        rowPartitions, batch.rowCount(), files.length, partitionOffsets, rowsByPartition);
    for (int index = 0; index < files.length; index++) {
      int offset = partitionOffsets[index];
      files[index].addRows(batch, rowsByPartition, offset, partitionOffsets[index + 1] - offset);
    }
  }

  /** Writes the buffered rows and releases the buffers. */
  public void finishWriting() {
    for (SpillFile file : files) {
      file.finishWriting();
    }
  }

  /** Finishes writing and returns one partition, which the caller may close early. */
  public SpillFile getPartition(int partitionIndex) {
    finishWriting();
    return files[partitionIndex];
  }

  @Override
  public void close() {
    for (SpillFile file : files) {
      file.close();
    }
  }
}
