package dev.waybill.execution.task;

import dev.waybill.arrow.ArrowBatchWriter;
import dev.waybill.arrow.ArrowColumnReader;
import dev.waybill.arrow.ArrowTypes;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.RowHasher;
import dev.waybill.execution.python.PythonTask;
import dev.waybill.execution.python.PythonTask.Request;
import dev.waybill.execution.python.PythonTask.Response;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.PythonCall;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link PythonCall}. It sends the arguments in messages of several batches, and keeps
 * the retained columns until their results arrive.
 */
final class PythonOperator implements Operator {
  private static final int MAX_MESSAGE_BYTES = 4 << 20;
  private static final int MAX_MESSAGE_ROW_COUNT = 1 << 16;
  private static final long MAX_RESPONSE_BYTES = 1 << 30;

  private final PythonCall node;
  private final PythonTask task;
  private final BatchSink output;
  private final int callId;
  private final int[] argumentIndexes;
  private final int[] retainedIndexes;
  private final RetainedRows retainedRows;
  private final BufferAllocator allocator = new RootAllocator(2 * MAX_RESPONSE_BYTES);
  private final VectorSchemaRoot arguments;
  private final ArrowBatchWriter writer;
  private final RowHasher hasher;
  private @Nullable ArrowStreamReader results;
  private long messageBytes;
  private boolean isFinished;

  PythonOperator(PythonCall node, TaskContext context, BatchSink output) {
    this.node = node;
    this.output = output;
    task = context.getPythonTask();
    callId = task.registerCall(node.function());
    argumentIndexes = ColumnIndexes.findIndexes(node.arguments(), node.input().outputs());
    retainedIndexes = ColumnIndexes.findIndexes(node.retained(), node.input().outputs());
    retainedRows = new RetainedRows(Column.getTypes(node.retained()), context.getMemoryPool());
    List<Field> fields =
        IntStream.range(0, argumentIndexes.length)
            .mapToObj(index -> new Field("_" + index, node.arguments().get(index).type()))
            .toList();
    arguments = VectorSchemaRoot.create(ArrowTypes.createSparkSchema(fields), allocator);
    writer = new ArrowBatchWriter(fields, arguments);
    hasher = new RowHasher(Column.getTypes(node.outputs()), RowHasher.SHUFFLE_SEED);
  }

  @Override
  public void addBatch(Batch batch) {
    if (node.function().isRowWise()) {
      retainedRows.addBatch(batch.selectColumns(retainedIndexes));
    }
    Batch values = batch.selectColumns(argumentIndexes);
    for (int startRow = 0; startRow < batch.rowCount(); ) {
      int previousCount = arguments.getRowCount();
      messageBytes = writer.appendRows(values, startRow, messageBytes, MAX_MESSAGE_BYTES);
      startRow += arguments.getRowCount() - previousCount;
      if (startRow < batch.rowCount()
          || arguments.getRowCount() >= MAX_MESSAGE_ROW_COUNT
          || retainedRows.getBytes() > MAX_MESSAGE_BYTES) {
        sendArguments();
      }
    }
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    if (mustFlush) {
      sendArguments();
      if (task.isOpen(callId)) {
        exchangeMessages(Request.END_OF_INPUT, _ -> {});
      }
      if (!retainedRows.isEmpty()) {
        throw new WaybillException(
            ErrorCode.PYTHON_ERROR,
            "The %s returned fewer rows than it received"
                .formatted(node.function().describeFunction()));
      }
      isFinished = false;
    }
  }

  @Override
  public void close() {
    releaseResults();
    arguments.close();
    allocator.close();
    retainedRows.close();
  }

  private void sendArguments() {
    if (arguments.getRowCount() > 0 && !isFinished) {
      if (!task.isOpen(callId)) {
        var _ = task.openCall(callId, node.function());
      }
      exchangeMessages(
          Request.INPUT,
          stream -> {
            // Closing the writer would close the pipe.
            var message = new ArrowStreamWriter(arguments, null, stream);
            message.writeBatch();
            message.end();
          });
    }
    arguments.getFieldVectors().forEach(FieldVector::reset);
    arguments.setRowCount(0);
    messageBytes = 0;
  }

  /** Emits results until the function needs more input, or has returned without reading all. */
  private void exchangeMessages(Request request, PythonTask.Transfer<DataOutputStream> content) {
    Response response =
        task.sendRequest(callId, node.function(), request, content, this::receiveResults);
    while (response == Response.OUTPUT) {
      emitResults();
      response =
          task.sendRequest(
              callId, node.function(), Request.CONTINUE, _ -> {}, this::receiveResults);
    }
    isFinished = response == Response.FINISHED;
  }

  /** The stream has one batch and no end marker. */
  private void receiveResults(InputStream stream) throws IOException {
    releaseResults();
    results = new ArrowStreamReader(stream, allocator);
    if (!results.loadNextBatch()) {
      throw new EOFException();
    }
  }

  private void emitResults() {
    FieldVector values;
    try {
      values = Objects.requireNonNull(results).getVectorSchemaRoot().getVector(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int startRow = 0; startRow < values.getValueCount(); ) {
      int maxCount = Math.min(Batch.MAX_ROW_COUNT, values.getValueCount() - startRow);
      Batch retained =
          node.function().isRowWise() ? retainedRows.removeRows(maxCount) : new Batch(maxCount);
      Vector[] columns = Arrays.copyOf(retained.columns(), retainedIndexes.length + 1);
      columns[retainedIndexes.length] =
          ArrowColumnReader.readRows(node.result().type(), values, startRow, retained.rowCount());
      long[] hashes = hasher.hashRows(columns, retained.rowCount());
      long hashSum = 0;
      for (int row = 0; row < retained.rowCount(); row++) {
        hashSum += Hashes.hashLong(hashes[row] + callId + 1);
      }
      task.addToDigest(hashSum);
      output.addBatch(new Batch(retained.rowCount(), columns));
      startRow += retained.rowCount();
    }
  }

  private void releaseResults() {
    try {
      if (results != null) {
        results.close(/* closeReadSource= */ false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
