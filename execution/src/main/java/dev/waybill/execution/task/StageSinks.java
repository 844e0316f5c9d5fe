package dev.waybill.execution.task;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.RowHasher;
import dev.waybill.execution.write.TableWriteOperator;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.TableOutput;
import java.util.Arrays;
import java.util.List;

/** Creates the sink that assigns a task's rows to partitions and writes them. */
final class StageSinks {
  private static final int[] FIRST_PARTITION = new int[Batch.MAX_ROW_COUNT];

  private StageSinks() {}

  static Operator createOutput(Stage stage, TaskContext context) {
    TableOutput table = stage.findTableOutput();
    return table == null
        ? createSink(stage, context)::addBatch
        : new TableWriteOperator(table, stage.root().outputs(), context);
  }

  private static BatchSink createSink(Stage stage, TaskContext context) {
    List<Column> columns = stage.root().outputs();
    return switch (stage.output()) {
      case StageOutput.Result _ -> context::writeResult;
      case StageOutput.Hash hash when hash.keys().isEmpty() || hash.partitionCount() == 1 ->
          batch -> context.writeShuffle(batch, FIRST_PARTITION);
      case StageOutput.Hash hash -> createHashSink(hash, columns, context);
      case StageOutput.Cache _ ->
          throw new IllegalArgumentException("Stage " + stage.id() + " only caches buckets");
      case StageOutput.Buckets buckets -> createRangeSink(buckets.target(), columns, context);
      case StageOutput.Indexed indexed -> createIndexedSink(indexed, columns, context);
    };
  }

  private static BatchSink createHashSink(
      StageOutput.Hash output, List<Column> columns, TaskContext context) {
    int[] keyIndexes = ColumnIndexes.findIndexes(output.keys(), columns);
    var hasher = new RowHasher(Column.getTypes(output.keys()), RowHasher.SHUFFLE_SEED);
    int[] partitions = new int[Batch.MAX_ROW_COUNT];
    return batch -> {
      Vector[] keys = batch.selectColumns(keyIndexes).columns();
      hasher.computePartitions(keys, batch.rowCount(), output.partitionCount(), partitions);
      context.writeShuffle(batch, partitions);
    };
  }

  private static BatchSink createRangeSink(
      StageOutput.Cache output, List<Column> columns, TaskContext context) {
    List<Column> keys = columns.subList(0, output.layout().keyCount());
    int[] keyIndexes = ColumnIndexes.findIndexes(keys, columns);
    var hasher = new RowHasher(Column.getTypes(keys), RowHasher.SHUFFLE_SEED);
    int[] rangeIndexes = new int[output.layout().bucketCount()];
    Arrays.fill(rangeIndexes, -1);
    for (int index = 0; index < output.ranges().size(); index++) {
      BucketRange range = output.ranges().get(index).range();
      Arrays.fill(rangeIndexes, range.start(), range.end(), index);
    }
    int[] partitions = new int[Batch.MAX_ROW_COUNT];
    var selector = new BatchSelector(Column.getTypes(columns));
    int[] selectedRows = new int[Batch.MAX_ROW_COUNT];
    return batch -> {
      hasher.computePartitions(
          batch.selectColumns(keyIndexes).columns(),
          batch.rowCount(),
          rangeIndexes.length,
          partitions);
      int selectedCount = 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        int partition = rangeIndexes[partitions[row]];
        selectedRows[selectedCount] = row;
        partitions[selectedCount] = partition;
        selectedCount += partition < 0 ? 0 : 1;
      }
      if (selectedCount > 0) {
        context.writeShuffle(
            selectedCount == batch.rowCount()
                ? batch
                : selector.selectRows(batch, selectedRows, 0, selectedCount),
            partitions);
      }
    };
  }

  private static BatchSink createIndexedSink(
      StageOutput.Indexed output, List<Column> columns, TaskContext context) {
    int columnIndex = ColumnIndexes.findIndex(output.partitionIndex(), columns);
    int[] partitions = new int[Batch.MAX_ROW_COUNT];
    return batch -> {
      long[] values = ((LongVector) batch.getColumn(columnIndex)).values();
      for (int row = 0; row < batch.rowCount(); row++) {
        partitions[row] = (int) values[row];
      }
      context.writeShuffle(batch, partitions);
    };
  }
}
