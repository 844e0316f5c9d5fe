package dev.waybill.execution.filter;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.execution.ColumnIndexes;
import dev.waybill.execution.RowSource;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.PruningRanges;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.storage.decoder.OversizedBatchException;
import dev.waybill.storage.scan.ColumnRange;
import dev.waybill.storage.scan.ScanOptions;
import dev.waybill.storage.scan.TableReader;
import dev.waybill.storage.table.TableFormats;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the task's splits through a filter, which decodes the columns as it requires them. */
public final class ScanSource implements RowSource {
  /** The strings of one column of a batch, without those of its last page. */
  private static final long MAX_STRING_BYTES = 8 << 20;

  private final Scan scan;
  private final AdaptiveFilter filter;
  private final TaskContext context;

  public ScanSource(Scan scan, AdaptiveFilter filter, TaskContext context) {
    this.scan = scan;
    this.filter = filter;
    this.context = context;
  }

  /**
   * Starts the downloads of a task that is still queued. Returns its cursor, which the caller
   * closes, or null if {@code root} has no scan.
   */
  public static @Nullable TableReader prefetchScan(PlanNode root, TaskContext context) {
    for (PlanNode node : root.findNodes(PlanNode.class)) {
      FilterChain chain = FilterChain.collectFilters(node);
      if (chain.input() instanceof Scan scan) {
        TableReader cursor = openCursor(scan, deriveRanges(scan, chain.conjuncts()), context);
        cursor.startPrefetching();
        return cursor;
      }
    }
    return null;
  }

  @Override
  public void produceSlice(int sliceIndex, boolean mustFlush) {
    if (filter.rejectsAllRows()) {
      return;
    }
    List<ColumnRange> ranges = deriveRanges(scan, filter.getConjuncts());
    ranges.addAll(filter.computeKeyRanges());
    TableReader prefetched = context.takePrefetchedScan(scan);
    try (MemoryReservation reservation = context.getMemoryPool().createReservation();
        TableReader cursor = prefetched != null ? prefetched : openCursor(scan, ranges, context)) {
      if (context.getSettings().get(QuerySettings.SCAN_PRUNING)) {
        cursor.narrowRanges(ranges);
      }
      while (scanBatch(cursor, reservation)) {
        context.checkCanceled();
      }
    }
  }

  /** Returns false after the last batch. */
  private boolean scanBatch(TableReader cursor, MemoryReservation reservation) {
    Batch batch;
    try {
      int rowCount = cursor.nextBatch();
      if (rowCount == 0) {
        return false;
      }
      reservation.forceResize(cursor.getRetainedBytes());
      batch = filter.filterScannedBatch(cursor, rowCount);
    } catch (OversizedBatchException _) {
      // The cursor repeats these rows in shorter batches.
      return true;
    }
    filter.emitBatch(batch);
    return true;
  }

  private static TableReader openCursor(Scan scan, List<ColumnRange> ranges, TaskContext context) {
    return openCursor(scan, ranges, context.getSplits(), context);
  }

  static TableReader openCursor(
      Scan scan, List<ColumnRange> ranges, List<FileSplit> splits, TaskContext context) {
    QuerySettings settings = context.getSettings();
    List<Field> fields =
        IntStream.range(0, scan.outputs().size())
            .mapToObj(
                index -> new Field(scan.columnNames().get(index), scan.outputs().get(index).type()))
            .toList();
    var options =
        new ScanOptions(
            settings.get(QuerySettings.SCAN_TRUNCATE_NANOSECONDS),
            context.getCache(),
            context.getReadCounters(),
            context.getQueryId(),
            MAX_STRING_BYTES);
    return TableFormats.getFormat(scan.table())
        .createReader(
            scan.table(),
            fields,
            settings.get(QuerySettings.SCAN_PRUNING) ? ranges : List.of(),
            splits,
            options);
  }

  private static List<ColumnRange> deriveRanges(Scan scan, List<Expression> conjuncts) {
    List<ColumnRange> ranges = new ArrayList<>();
    PruningRanges.deriveConjunctionBounds(conjuncts)
        .forEach((column, bounds) ->
            ranges.add(
                new ColumnRange(
                    ColumnIndexes.findIndex(column, scan.outputs()),
                    bounds.getMinimumValue(),
                    bounds.getMaximumValue())));
    return ranges;
  }
}
