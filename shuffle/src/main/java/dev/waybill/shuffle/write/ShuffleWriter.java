package dev.waybill.shuffle.write;

import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.PageIndex;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Partitions rows in bounded memory. Whenever its buffer is full, it sorts the rows by partition
 * and encodes them as one run. Not thread-safe.
 */
public final class ShuffleWriter implements AutoCloseable {
  private final Consumer<EncodedRun> destination;
  private final ArrayPool pool;
  private final PartitionBuffer buffer;
  private final PageGroups groups;
  private final PageEncoder pageEncoder;
  private final int columnCount;
  private int previousRunBytes;

  ShuffleWriter(
      List<Type> types,
      int partitionCount,
      Consumer<EncodedRun> destination,
      WriterFactory factory) {
    columnCount = types.size();
    groups = factory.groups();
    pageEncoder = new PageEncoder(factory.use());
    this.destination = destination;
    pool = factory.pool();
    buffer =
        new PartitionBuffer(types, partitionCount, this::encodeRun, pool, factory.bufferBytes());
  }

  /** Adds row {@code i} of {@code batch} to the partition {@code partitionIndexes[i]}. */
  public void writeBatch(Batch batch, int[] partitionIndexes) {
    buffer.writeBatch(batch, partitionIndexes);
  }

  /** Passes the buffered rows, if any, to the destination. */
  public void flushRun() {
    buffer.flushRun();
  }

  @Override
  public void close() {
    buffer.close();
  }

  private void encodeRun(PartitionBuffer.SortedRows rows) {
    int salt = ThreadLocalRandom.current().nextInt();
    var output = new ByteOutput(pool.acquireBytes(estimateRunBytes(rows)));
    long meanRowBytes = 1 + (long) columnCount * Long.BYTES + rows.stringBytes() / rows.rowCount();
    PageIndex index =
        new RunEncoder(pageEncoder, rows, groups, salt, output).encodeRun(meanRowBytes);
    destination.accept(
        new EncodedRun(output, index, rows.blocks().blockCount(), rows.rowCount(), salt));
    previousRunBytes = output.getSize();
    pool.releaseArray(output.getArray());
  }

  private int estimateRunBytes(PartitionBuffer.SortedRows rows) {
    long estimate =
        previousRunBytes == 0
            ? (long) rows.rowCount() * columnCount * Integer.BYTES + rows.stringBytes()
            : previousRunBytes;
    return Math.clamp(estimate, 1024, 1 << 29);
  }
}
