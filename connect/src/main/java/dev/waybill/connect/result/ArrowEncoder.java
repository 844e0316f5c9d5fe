package dev.waybill.connect.result;

import com.google.protobuf.ByteString;
import dev.waybill.arrow.ArrowBatchWriter;
import dev.waybill.arrow.ArrowTypes;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.spark.connect.proto.ExecutePlanResponse;

/** Collects rows, and encodes them as a self-contained Arrow stream of one batch. */
final class ArrowEncoder implements AutoCloseable {
  private final VectorSchemaRoot root;
  private final ArrowBatchWriter writer;
  private long usedBytes;

  ArrowEncoder(List<Field> fields, BufferAllocator allocator) {
    root = VectorSchemaRoot.create(ArrowTypes.createSparkSchema(fields), allocator);
    writer = new ArrowBatchWriter(fields, root);
  }

  /**
   * Appends the rows from {@code startRow} that fit in {@code maxBytes}, and returns their count.
   */
  int appendRows(Batch batch, int startRow, long maxBytes) {
    int previousCount = root.getRowCount();
    usedBytes = writer.appendRows(batch, startRow, usedBytes, maxBytes);
    return root.getRowCount() - previousCount;
  }

  int getRowCount() {
    return root.getRowCount();
  }

  /** Encodes and removes the rows. The vectors hold no memory while {@code consumer} runs. */
  void flushRows(Consumer<ExecutePlanResponse.ArrowBatch.Builder> consumer) {
    var output = new ExactOutput();
    try (var stream = new ArrowStreamWriter(root, null, output)) {
      stream.writeBatch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var batch =
        ExecutePlanResponse.ArrowBatch.newBuilder()
            .setRowCount(root.getRowCount())
            .setData(output.content);
    int rowCount = root.getRowCount();
    root.clear();
    usedBytes = 0;
    consumer.accept(batch);
    // The next message probably has as many rows. Only these vectors allocate nothing more for
    // them.
    root.getFieldVectors()
        .forEach(vector ->
            vector.setInitialCapacity(
                vector instanceof BaseFixedWidthVector ? Math.max(1, rowCount) : 1));
    root.allocateNew();
  }

  /** Copies each buffer of a message once. */
  private static final class ExactOutput implements WritableByteChannel {
    ByteString content = ByteString.EMPTY;

    @Override
    public int write(ByteBuffer source) {
      int byteCount = source.remaining();
      content = content.concat(ByteString.copyFrom(source));
      return byteCount;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }

  @Override
  public void close() {
    root.close();
  }
}
