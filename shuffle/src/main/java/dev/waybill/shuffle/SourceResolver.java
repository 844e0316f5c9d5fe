package dev.waybill.shuffle;

import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.OutputSource;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.read.ChunkSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns location tables into sources, which follow the later versions of their table. Thread-safe.
 */
public final class SourceResolver {
  /** The sources of the maps of one {@link TableSource} in {@code table}, if they differ. */
  private record Replacement(LocationTable table, List<ChunkSource> sources) {}

  /** The maps that one version of a table assigns to one holder. */
  private final class TableSource implements ChunkSource {
    private final OutputSource outputs;
    private final ChunkSource holder;
    private volatile Replacement replacement;

    TableSource(LocationTable table, OutputSource outputs) {
      this.outputs = outputs;
      WorkerEntry worker = outputs.worker();
      OutputSet set =
          OutputSet.of(
              worker.incarnation(), table.getShuffleId(), outputs.mapIndexes(), outputs.attempts());
      holder = (worker.isStoreHolder() ? storeSources : workerSources).apply(worker, set);
      replacement = new Replacement(table, List.of());
    }

    @Override
    public PendingChunk requestChunk(ChunkRequest request) {
      return holder.requestChunk(request);
    }

    @Override
    public List<ChunkSource> findReplacements() {
      Replacement known = replacement;
      LocationTable latest = findLatestTable(known.table());
      if (!latest.equals(known.table())) {
        boolean isCurrent =
            IntStream.range(0, outputs.mapIndexes().length)
                .allMatch(index ->
                    latest.getWorker(outputs.mapIndexes()[index]).equals(outputs.worker())
                        && latest.getAttempt(outputs.mapIndexes()[index])
                            == outputs.attempts()[index]);
        known =
            new Replacement(
                latest,
                isCurrent ? List.of() : List.copyOf(createSources(latest, outputs.mapIndexes())));
        replacement = known;
      }
      return known.sources();
    }

    @Override
    public boolean allowsWait(RuntimeException failure) {
      return failure instanceof FetchFailedException fetchFailure
          && (!findReplacements().isEmpty()
              || (fetchFailure.mayHaveEnded()
                  && SourceWaitPolicy.CURRENT.isBound()
                  && SourceWaitPolicy.CURRENT.get().allowsWait(outputs.worker().workerId())));
    }
  }

  private final BiFunction<WorkerEntry, OutputSet, ChunkSource> workerSources;
  private volatile BiFunction<WorkerEntry, OutputSet, ChunkSource> storeSources;
  private volatile Function<StageId, @Nullable LocationTable> latestTables = _ -> null;

  SourceResolver(BiFunction<WorkerEntry, OutputSet, ChunkSource> workerSources) {
    this.workerSources = workerSources;
    storeSources =
        (holder, _) -> {
          throw new IllegalStateException("No store is attached to read " + holder);
        };
  }

  /** Sets the factory of the sources whose holder is the store. */
  public void attachStore(BiFunction<WorkerEntry, OutputSet, ChunkSource> sourceFactory) {
    storeSources = sourceFactory;
  }

  /** Sets the thread-safe lookup of the newest version that the worker has of each table. */
  public void followTables(Function<StageId, @Nullable LocationTable> tableLookup) {
    latestTables = tableLookup;
  }

  /** Returns {@code table} or a later version. */
  public LocationTable findLatestTable(LocationTable table) {
    LocationTable latest = latestTables.apply(table.getShuffleId());
    return latest != null
            && latest.getVersion() > table.getVersion()
            && latest.getMapCount() == table.getMapCount()
        ? latest
        : table;
  }

  /** See {@link ShuffleService#createInput}. The sources of {@code incarnation} are local. */
  ShuffleInput createInput(LocationTable table, int mapStart, int mapEnd, UUID incarnation) {
    List<TableSource> sources =
        new ArrayList<>(createSources(table, IntStream.range(mapStart, mapEnd).toArray()));
    ShuffleInput.verifyMapCoverage(
        table.getShuffleId(),
        sources.stream().map(source -> source.outputs).toList(),
        mapStart,
        mapEnd);
    // Each worker has its own order, so that neither readers nor a host's workers bunch together.
    Collections.shuffle(sources, new SplittableRandom(incarnation.hashCode()));
    sources.sort(Comparator.comparing(source -> !(source.holder instanceof LocalSource)));
    return new ShuffleInput(table.getPartitionCount(), List.copyOf(sources));
  }

  private List<TableSource> createSources(LocationTable table, int[] mapIndexes) {
    return table.getSources(mapIndexes).stream()
        .map(outputs -> new TableSource(table, outputs))
        .toList();
  }
}
