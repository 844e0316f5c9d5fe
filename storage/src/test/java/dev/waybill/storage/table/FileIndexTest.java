package dev.waybill.storage.table;

import static dev.waybill.storage.ScanFixture.encodeColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.encoding.ColumnSketches;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Type;
import dev.waybill.storage.DuckDbFixture;
import dev.waybill.storage.ScanFixture;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileIndexTest {
  private static final int FILE_COUNT = 5000;

  @TempDir Path root;
  private final AtomicInteger delegatedFooterCount = new AtomicInteger();

  @Test
  void sharesUnchangedSegmentsAndSurvivesARestart() throws IOException {
    for (long index = 0; index < FILE_COUNT; index++) {
      writeFile(
          "day=%d/part-%d".formatted(100 + index / 100, 10_000 + index),
          10 * index,
          10 * index + 9);
    }
    FileCatalog catalog = openCatalog("build");
    TableSnapshot first = getTable(catalog);
    assertThat(delegatedFooterCount.getAndSet(0)).isGreaterThan(FILE_COUNT - 128);
    assertThat(TableSnapshotCodec.encodeSnapshot(first)).hasSizeLessThan(1000);

    writeFile("day=120/late", -5L, null);
    TableSnapshot second = getTable(catalog);
    assertThat(second.files().getSegments())
        .hasSizeGreaterThan(2)
        .filteredOn(segment -> !first.files().getSegments().contains(segment))
        .hasSize(1);
    assertThat(selectPaths(second, 20_005L, 20_010L))
        .containsExactly("day=120/part-12000", "day=120/part-12001");
    assertThat(selectPaths(second, null, -1L)).containsExactly("day=120/late");

    FileCatalog restarted = openCatalog("build");
    assertThat(getTable(restarted).getContentId()).isEqualTo(second.getContentId());
    assertThat(restarted.restoreSnapshot(TableSnapshotCodec.encodeSnapshot(first)).getContentId())
        .isEqualTo(first.getContentId());
    assertThat(delegatedFooterCount).hasValue(0);

    for (ObjectInfo object : getStore().listObjects("index")) {
      byte[] content = getStore().readObject(object.key()).orElseThrow();
      content[content.length / 2] ^= 1;
      getStore().putObject(object.key(), content);
    }
    assertThatThrownBy(
            () -> openCatalog("build").restoreSnapshot(TableSnapshotCodec.encodeSnapshot(first)))
        .hasMessageContaining("no longer has segment");
    assertThat(selectPaths(getTable(openCatalog("build")), null, -1L))
        .containsExactly("day=120/late");
  }

  @Test
  void doesNotOpenAKnownFileWhenItsSegmentChanges() throws IOException {
    writeFile("a", 1L, 2L);
    ObjectStore table = ObjectStores.open(root.resolve("data/t").toString());
    ObjectInfo known = table.getObjectInfo("a");
    var _ = getTable(openCatalog("build"));
    Files.delete(root.resolve("data/t/a"));
    writeFile("b", 3L);
    List<ObjectInfo> listing = List.of(known, table.getObjectInfo("b"));

    assertThat(
            openIndex("build")
                .createSnapshot("t", table, (_, visitor) -> listing.forEach(visitor))
                .orElseThrow()
                .getRowCount())
        .isEqualTo(3);
    assertThatThrownBy(() ->
            openIndex("other build")
                .createSnapshot("t", table, (_, visitor) -> listing.forEach(visitor)))
        .hasMessageContaining("deleted");
  }

  @Test
  void boundsContainEveryValueOfEveryType() {
    for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
      DuckDbFixture.writeFile(
          root.resolve("data/t/k=" + fileIndex + "/a"),
          """
          SELECT (i * 1000 - 70000)::%1$s AS widened, (i / 7)::DECIMAL(%2$s) AS scaled, (i * 1e25)::DECIMAL(38, 2) AS wide,
            CASE WHEN i = 3 THEN 'NaN'::DOUBLE ELSE i - 20.5 END AS fraction, nullif(i, 60) AS sparse, (i > 99) AS flag,
            CASE WHEN i %% 2 = 0 THEN 9223372036854775807 ELSE -9223372036854775807 END AS extreme,
            repeat('é', 8) || i AS text, (DATE '2026-01-01' + i::INTEGER)::%3$s AS time, CASE WHEN i > 99 THEN i END AS late
          FROM range(%4$d, %4$d + 50) t(i)
          """
              .formatted(
                  fileIndex < 2 ? "INTEGER" : "BIGINT",
                  fileIndex < 2 ? "9, 1" : "20, 3",
                  fileIndex < 2 ? "DATE" : "TIMESTAMP",
                  fileIndex * 50));
    }
    TableSnapshot table =
        openCatalog("build")
            .restoreSnapshot(TableSnapshotCodec.encodeSnapshot(getTable(openCatalog("build"))));
    List<List<Object>> rows = ScanFixture.readRows(table);
    FileSelection files = table.selectFiles(FileFilter.ALL_FILES);

    for (int fieldIndex = 0; fieldIndex < table.getFields().size(); fieldIndex++) {
      List<ColumnBounds> boundsByRow = new ArrayList<>();
      files.visitBounds(
          fieldIndex,
          (bounds, rowCount) -> boundsByRow.addAll(Collections.nCopies((int) rowCount, bounds)));
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        Object value = rows.get(rowIndex).get(fieldIndex);
        assertThat(List.of(boundsByRow.get(rowIndex), files.computeBounds(fieldIndex)))
            .as("field %d, row %d", fieldIndex, rowIndex)
            .allMatch(
                bounds -> value == null ? bounds.mayHaveNull() : bounds.mayOverlap(value, value));
      }
    }
    List<Boolean> isWithinRange = new ArrayList<>();
    files.visitBounds(4, (bounds, _) -> isWithinRange.add(bounds.isWithin(0L, 160L)));
    assertThat(isWithinRange).containsExactly(true, false, true, false);
  }

  @Test
  void keepsTheDistinctCountOfAScanOfAllFilesUntilTheTableChangesSubstantially()
      throws IOException {
    DuckDbFixture.writeFile(
        root.resolve("data/t/a"), "SELECT i % 10 AS v, hash(i) AS padding FROM range(200000) t(i)");
    Files.copy(root.resolve("data/t/a"), root.resolve("data/t/b"));
    Supplier<TableStatistics> restart =
        () ->
            getTable(
                    new FileCatalog(
                        List.of(root + "/data"),
                        new FileIndex(
                            getStore(), "build", MetadataReader.NO_WORKERS, Runnable::run)))
                .statistics();
    TableStatistics statistics = restart.get();

    // The sketches contradict the sample, and overlap.
    addSketch(statistics, 0, 0, 60_000);
    assertThat(statistics.getColumnStatistics("v").distinctCount()).isEqualTo(10);
    addSketch(statistics, 1, 40_000, 100_000);
    assertThat(statistics.getColumnStatistics("v").distinctCount()).isBetween(85_000.0, 115_000.0);

    writeFile("c", 1L);
    assertThat(restart.get().getColumnStatistics("v").distinctCount())
        .isBetween(85_000.0, 115_000.0);
    Files.copy(root.resolve("data/t/a"), root.resolve("data/t/d"));
    assertThat(restart.get().getColumnStatistics("v").distinctCount()).isEqualTo(10);
  }

  private static void addSketch(TableStatistics statistics, int fileIndex, int start, int end) {
    var sketches = new ColumnSketches();
    sketches.addHashes(
        0, LongStream.range(start, end).map(Hashes::hashLong).toArray(), end - start);
    statistics.addSketches(
        List.of("v"), BitSet.valueOf(new long[] {1L << fileIndex}), sketches.encodeSketches());
  }

  @Test
  void samplesAColumnOnceUntilTheTableChangesSubstantially() throws IOException {
    DuckDbFixture.writeFile(
        root.resolve("data/t/a"),
        "SELECT (hash(i) % 1000000000)::BIGINT AS v FROM range(300000) t(i)");
    var requestCount = new AtomicInteger();
    MetadataReader worker =
        request -> {
          requestCount.incrementAndGet();
          return Optional.of(MetadataRequests.serveRequest(request));
        };
    Supplier<ColumnStatistics> statisticsAfterRestart =
        () ->
            getTable(
                    new FileCatalog(
                        List.of(root + "/data"),
                        new FileIndex(getStore(), "build", worker, Runnable::run)))
                .statistics()
                .getColumnStatistics("v");
    assertThat(statisticsAfterRestart.get().distinctCount()).isBetween(250_000.0, 350_000.0);

    writeFile("b", -1L);
    assertThat(statisticsAfterRestart.get().minimum()).isEqualTo(-1L);
    assertThat(requestCount).hasValue(1);

    Files.copy(root.resolve("data/t/a"), root.resolve("data/t/c"));
    assertThat(statisticsAfterRestart.get().nullFraction()).isZero();
    assertThat(requestCount).hasValue(2);
  }

  @Test
  void keepsASampleUntilMoreThanAQuarterOfItsFilesChange() {
    BiConsumer<Integer, String> writer =
        (index, value) ->
            DuckDbFixture.writeFile(
                root.resolve("data/t/" + index),
                "SELECT hash(i) AS padding, %s AS v, v AS w FROM range(50000) t(i)"
                    .formatted(value));
    IntStream.range(0, 4).forEach(index -> writer.accept(index, "1"));
    var catalog =
        new FileCatalog(
            List.of(root + "/data"),
            new FileIndex(getStore(), "build", _ -> Optional.empty(), Runnable::run));
    ToDoubleFunction<String> nullFraction =
        name -> getTable(catalog).statistics().getColumnStatistics(name).nullFraction();
    assertThat(nullFraction.applyAsDouble("v")).isZero();

    writer.accept(0, "NULL::INTEGER");
    assertThat(nullFraction.applyAsDouble("v")).isZero();
    assertThat(getTable(catalog).statistics().getSampleRows(List.of("w"))).isPresent();

    writer.accept(1, "NULL::INTEGER");
    assertThat(nullFraction.applyAsDouble("v")).isBetween(0.4, 0.6);
  }

  @Test
  void refusesMoreFilesInUseThanItsLimit() throws IOException {
    for (String path : List.of("a/1", "a/2", "b/1", "b/2")) {
      writeFile(path, 1L);
    }
    var catalog =
        new FileCatalog(List.of(root + "/data/t"), new FileIndex(IndexServices.IN_PROCESS, 3));
    SnapshotSet snapshots = catalog.openSnapshotSet(Map.of());
    TableSnapshot first = snapshots.findTable("a").orElseThrow();

    assertThatThrownBy(() -> snapshots.findTable("b")).hasMessageContaining("more than 3 files");
    assertThat(snapshots.findTable("a")).containsSame(first);
  }

  @Test
  void deletesAnObjectOnlyAfterTwoSweepsFoundItUnused() {
    var store = new IndexStore(getStore(), "build");
    List.of("used", "unused", "used again")
        .forEach(name -> store.writeObject("/t", name, new byte[] {1}));

    store.sweepObjects("/t", List.of("used"), Instant.EPOCH);
    store.sweepObjects("/t", List.of("used"), Instant.EPOCH.plusSeconds(3600));
    assertThat(store.readObject("/t", "unused")).isPresent();
    store.sweepObjects("/t", List.of("used again"), Instant.EPOCH.plus(Duration.ofDays(1)));

    assertThat(List.of("used", "unused", "used again"))
        .filteredOn(name -> store.readObject("/t", name).isPresent())
        .containsExactly("used", "used again");
  }

  @Test
  void deletesTheObjectsOfADeletedTable() throws IOException {
    writeFile("a", 1L);
    getTable(openCatalog("build"));
    openIndex("build").startSweep();
    assertThat(getStore().listObjects("index")).isNotEmpty();

    Files.delete(root.resolve("data/t/a"));
    openIndex("another build").startSweep();

    assertThat(getStore().listObjects("index")).isEmpty();
  }

  private static List<String> selectPaths(TableSnapshot table, Long low, Long high) {
    List<String> paths = new ArrayList<>();
    table
        .selectFiles(
            new FileFilter(
                List.of(),
                List.of(new FileFilter.BoundsCondition(0, bounds -> bounds.mayOverlap(low, high)))))
        .visitFiles((file, _) -> paths.add(file.path()));
    return paths;
  }

  private ObjectStore getStore() {
    return ObjectStores.open(root.resolve("store").toString());
  }

  private FileIndex openIndex(String buildId) {
    MetadataReader worker =
        request -> {
          byte[] response = MetadataRequests.serveRequest(request);
          delegatedFooterCount.addAndGet(new FileSegment(response).getFileCount());
          return Optional.of(response);
        };
    return new FileIndex(getStore(), buildId, worker, Runnable::run);
  }

  private FileCatalog openCatalog(String buildId) {
    return new FileCatalog(List.of(root.resolve("data").toString()), openIndex(buildId));
  }

  private static TableSnapshot getTable(FileCatalog catalog) {
    return catalog.openSnapshotSet(Map.of()).findTable("t").orElseThrow();
  }

  private void writeFile(String path, Object... values) throws IOException {
    Path file = root.resolve("data/t").resolve(path);
    Files.createDirectories(file.getParent());
    Files.write(file, encodeColumn("v", Type.BIGINT, values));
  }
}
