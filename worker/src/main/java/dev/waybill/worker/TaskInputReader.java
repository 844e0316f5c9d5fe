package dev.waybill.worker;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.Subdivision;
import dev.waybill.protocol.TaskInput;
import dev.waybill.shuffle.RangeFetch;
import dev.waybill.shuffle.ShuffleInput;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.page.ReadPattern;
import dev.waybill.shuffle.read.ShuffleReader;
import dev.waybill.shuffle.read.StagedInput;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the shuffle inputs of one attempt. Closing it releases its share of the staged inputs. */
final class TaskInputReader implements AutoCloseable {

  /**
   * Reading more sources in the store slice by slice would evict their chunks from the cache and
   * download them repeatedly, so the task copies its input first (journal/loss-cost.md).
   */
  private static final int MAX_STORED_SOURCE_COUNT = 3;

  /** The bytes of a reader that {@code isLocalCopy} were counted when the copy was fetched. */
  private record InputReader(ShuffleReader slices, boolean isLocalCopy) {
    long getFetchedBytes() {
      return isLocalCopy ? 0 : slices.getFetchedBytes();
    }
  }

  private final ShuffleService shuffle;
  private final RunningStage stage;
  private final Map<PlanStageId, LocationTable> tables;
  private final TaskInput task;
  private final Map<ShuffleRead, SharedFetches.Range> sharedRanges;
  private final IdentityHashMap<ShuffleRead, InputReader> idleReaders = new IdentityHashMap<>();
  private final ResourceStack resources = new ResourceStack();
  private long fetchedBytes;

  /** Takes ownership of one reference to the copy of each of {@code sharedRanges}. */
  TaskInputReader(
      ShuffleService shuffle,
      RunningStage stage,
      Map<PlanStageId, LocationTable> tables,
      TaskInput task,
      Map<ShuffleRead, SharedFetches.Range> sharedRanges) {
    this.shuffle = shuffle;
    this.stage = stage;
    this.tables = tables;
    this.task = task;
    this.sharedRanges = sharedRanges;
  }

  /** Returns whether {@code task} reads only some maps of {@code read}. */
  static boolean isSplit(ShuffleRead read, TaskInput task) {
    return read.mode() == ShuffleRead.Mode.SPLITTABLE && task.hasMapRange();
  }

  int getSliceCount() {
    Subdivision subdivision = stage.getContext().subdivision();
    return subdivision.dividesPartitions()
        ? subdivision.getSliceCount(task.partitionEnd() - task.partitionStart())
        : task.getSliceCount();
  }

  void readSlice(
      ShuffleRead read,
      int sliceIndex,
      BatchSink sink,
      MemoryPool pool,
      Runnable cancellationCheck) {
    // The sink may start the same read, which then needs a reader of its own.
    InputReader reader = idleReaders.remove(read);
    if (reader == null) {
      reader = openReader(read, pool, cancellationCheck);
    }
    long previousBytes = reader.getFetchedBytes();
    try {
      reader.slices().readSlice(read.mode() == ShuffleRead.Mode.BROADCAST ? 0 : sliceIndex, sink);
    } finally {
      fetchedBytes += reader.getFetchedBytes() - previousBytes;
      idleReaders.put(read, reader);
    }
  }

  /** Reads all columns of one partition of {@code stageId}. */
  void readPartition(
      PlanStageId stageId,
      List<Type> types,
      int partitionIndex,
      BatchSink sink,
      Runnable cancellationCheck) {
    LocationTable table = getLatestTable(stageId);
    var fetch =
        new RangeFetch(
            stage.getInput(table),
            Projection.ofAllColumns(types),
            partitionIndex,
            partitionIndex + 1,
            1,
            (long) stage.estimateSourceBytesPerPartition(stageId, table));
    try (ShuffleReader reader = shuffle.openReader(fetch, cancellationCheck)) {
      reader.readSlice(0, sink);
      fetchedBytes += reader.getFetchedBytes();
    }
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  @Override
  public void close() {
    idleReaders.values().forEach(reader -> reader.slices().close());
    idleReaders.clear();
    resources.close();
    sharedRanges.values().forEach(range -> range.copy().release());
  }

  private LocationTable getLatestTable(PlanStageId stageId) {
    LocationTable table = tables.get(stageId);
    if (table == null) {
      throw new IllegalStateException("The task has no location table for stageId " + stageId);
    }
    return shuffle.getSourceResolver().findLatestTable(table);
  }

  private InputReader openReader(ShuffleRead read, MemoryPool pool, Runnable cancellationCheck) {
    LocationTable table = getLatestTable(read.stageId());
    var projection = new Projection(Column.getTypes(read.outputs()), read.columnIndexes());
    if (read.mode() == ShuffleRead.Mode.BROADCAST) {
      int partitionCount = table.getPartitionCount();
      long sourceBytes =
          (long) (stage.estimateSourceBytesPerPartition(read.stageId(), table) * partitionCount);
      var fetch =
          new RangeFetch(
              stage.getInput(table), projection, 0, partitionCount, partitionCount, sourceBytes);
      return new InputReader(
          shuffle.openReader(fetch, cancellationCheck), /* isLocalCopy= */ false);
    }
    ShuffleInput input =
        isSplit(read, task)
            ? shuffle.createInput(table, task.mapStart(), task.mapEnd())
            : stage.getInput(table);
    SharedFetches.Range shared = sharedRanges.get(read);
    int start = shared == null ? task.partitionStart() : shared.start();
    int end = shared == null ? task.partitionEnd() : shared.end();
    long sourceBytes =
        (long) (stage.estimateSourceBytesPerPartition(read.stageId(), table) * (end - start));
    int fetchWidth = stage.estimateFetchWidth(read, table, shared == null ? 0 : end - start);
    var fetch = new RangeFetch(input, projection, start, end, fetchWidth, sourceBytes);
    if (stage.getContext().subdivision().dividesPartitions()) {
      return openSubdividedReader(read, fetch, cancellationCheck);
    }
    var range =
        new PartitionRange(task.partitionStart(), task.partitionEnd(), task.partitionsPerSlice());
    ShuffleReader directReader =
        shared == null && (range.getSliceCount() == 1 || !hasManyStoredSources(table))
            ? tryOpenDirectReader(fetch, range, pool, cancellationCheck)
            : null;
    if (directReader != null) {
      return new InputReader(directReader, /* isLocalCopy= */ false);
    }
    Supplier<StagedInput> copier =
        () -> {
          StagedInput pages =
              shuffle.stagePartitions(
                  stage.getContext().stageId(),
                  fetch,
                  Math.min(range.sliceWidth(), range.end() - range.start()),
                  cancellationCheck);
          fetchedBytes += pages.getFetchedBytes();
          return pages;
        };
    StagedInput copy =
        shared == null
            ? resources.addResource(copier.get())
            : shared.copy().getValue(true, StagedInput.class, copier, cancellationCheck);
    return new InputReader(copy.openReader(range, cancellationCheck), /* isLocalCopy= */ true);
  }

  private static boolean hasManyStoredSources(LocationTable table) {
    return table.getWorkers().stream().filter(WorkerEntry::isStoreHolder).count()
        > MAX_STORED_SOURCE_COUNT;
  }

  /** Fetches the task's rows once, into a local copy that is ordered by slice. */
  private InputReader openSubdividedReader(
      ShuffleRead read, RangeFetch fetch, Runnable cancellationCheck) {
    int sliceCount = getSliceCount();
    var assigner =
        new SliceAssigner(
            fetch.projection(),
            Objects.requireNonNull(
                stage.getContext().subdivision().keysByInput().get(read.stageId())),
            sliceCount);
    StagedInput slices =
        resources.addResource(
            shuffle.stageRows(
                stage.getContext().stageId(),
                fetch.withProjection(assigner.getFetchedProjection()),
                fetch.projection().types(),
                sliceCount,
                assigner::writeBatch,
                cancellationCheck));
    fetchedBytes += slices.getFetchedBytes();
    return new InputReader(
        slices.openReader(new PartitionRange(0, sliceCount, 1), cancellationCheck),
        /* isLocalCopy= */ true);
  }

  /** Returns a reader of the sources, or null if memory does not suffice for two chunks of each. */
  private @Nullable ShuffleReader tryOpenDirectReader(
      RangeFetch fetch, PartitionRange range, MemoryPool pool, Runnable cancellationCheck) {
    if (range.getSliceCount() == 1) {
      return shuffle.openReader(fetch, cancellationCheck);
    }
    var pattern =
        new ReadPattern(fetch.meanWidth(), Math.min(range.sliceWidth(), fetch.meanWidth()));
    MemoryReservation reservation = resources.addResource(pool.createReservation());
    return FetchWindows.tryReserveWindow(
            pool,
            reservation,
            fetch.input().sources().size(),
            fetch.sourceBytes(),
            shuffle.getFetchWindowBytes())
        ? shuffle.openReader(
            fetch.input(),
            fetch.projection(),
            range,
            pattern,
            reservation.getBytes(),
            cancellationCheck)
        : null;
  }
}
