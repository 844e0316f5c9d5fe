package dev.waybill.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.FileSplit;
import dev.waybill.storage.table.SplitPlan.Grouping;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SplitPlanTest {
  private static final int FILE_COUNT = 300;
  private static final TableSnapshot TABLE = createTable();

  @ParameterizedTest
  @EnumSource
  void coversEverySelectedByteOnce(Grouping grouping) {
    var random = new Random(1);
    for (int iteration = 0; iteration < 40; iteration++) {
      var selected = new BitSet();
      random.ints(random.nextLong(4) * random.nextLong(100), 0, FILE_COUNT).forEach(selected::set);
      var plan =
          new SplitPlan(
              new FileSelection(TABLE, new TreeMap<>(Map.of(0, selected))),
              1L << random.nextInt(24, 32),
              grouping,
              iteration % 4 == 0 ? null : createPlacement(1 + random.nextInt(40)));

      List<List<FileSplit>> tasks = listTasks(plan);

      var order =
          Comparator.comparingInt(FileSplit::fileIndex).thenComparingLong(FileSplit::offset);
      Map<Integer, Long> endOffsets = new HashMap<>();
      tasks.forEach(splits -> assertThat(splits).isSortedAccordingTo(order));
      for (FileSplit split : tasks.stream().flatMap(List::stream).sorted(order).toList()) {
        assertThat(split.offset()).isEqualTo(endOffsets.getOrDefault(split.fileIndex(), 0L));
        endOffsets.put(split.fileIndex(), split.offset() + split.length());
      }
      assertThat(endOffsets).hasSize(selected.cardinality());
      selected.stream()
          .forEach(index ->
              assertThat(endOffsets).containsEntry(index, TABLE.files().getFile(index).size()));
    }
  }

  @Test
  void cutsFilesThatAreSlightlySmallerThanATask() {
    long fileBytes = 200 << 20;
    List<DataFile> files =
        IntStream.range(0, 100)
            .mapToObj(index -> new DataFile("%04d.parquet".formatted(index), fileBytes, "1", 1000))
            .toList();
    var selected = new BitSet();
    selected.set(0, files.size());
    var selection =
        new FileSelection(
            TableSnapshot.of(
                "t", "/t", new TableSchema(List.of(), 0, Map.of(), Map.of()), FileList.of(files)),
            new TreeMap<>(Map.of(0, selected)));

    assertThat(new SplitPlan(selection, Math.ceilDiv(100 * fileBytes, 96), true).getTaskCount())
        .isEqualTo(96);
  }

  @Test
  void movesOnlyTheFilesOfALostCache() {
    Map<Integer, Long> before = findOwners(createPlan(0, FILE_COUNT, Grouping.BY_SIZE, 5));
    Map<Integer, Long> after = findOwners(createPlan(20, FILE_COUNT, Grouping.BY_SIZE, 4));

    assertThat(before.values().stream().filter(cacheId -> cacheId == 5).count())
        .isBetween(40L, 80L);
    after.forEach((fileIndex, cacheId) -> assertThat(before.get(fileIndex)).isIn(cacheId, 5L));
  }

  private static TableSnapshot createTable() {
    var random = new Random(2);
    List<DataFile> files =
        IntStream.range(0, FILE_COUNT)
            .mapToObj(index -> {
              long size = 1000 + random.nextLong(1L << random.nextInt(12, 31));
              return new DataFile("%04d.parquet".formatted(index), size, "1", size / 20);
            })
            .toList();
    return TableSnapshot.of(
        "t", "/t", new TableSchema(List.of(), 0, Map.of(), Map.of()), FileList.of(files));
  }

  private static SplitPlan createPlan(
      int startIndex, int endIndex, Grouping grouping, int cacheCount) {
    var selected = new BitSet();
    selected.set(startIndex, endIndex);
    return new SplitPlan(
        new FileSelection(TABLE, new TreeMap<>(Map.of(0, selected))),
        64 << 20,
        grouping,
        createPlacement(cacheCount));
  }

  private static CachePlacement createPlacement(int cacheCount) {
    return CachePlacement.of(LongStream.rangeClosed(1, cacheCount).boxed().toList());
  }

  private static List<List<FileSplit>> listTasks(SplitPlan plan) {
    return IntStream.range(0, plan.getTaskCount()).mapToObj(plan::getSplits).toList();
  }

  /** Returns the cache of the first byte of each file. */
  private static Map<Integer, Long> findOwners(SplitPlan plan) {
    Map<Integer, Long> owners = new HashMap<>();
    for (int taskIndex = 0; taskIndex < plan.getTaskCount(); taskIndex++) {
      for (FileSplit split : plan.getSplits(taskIndex)) {
        if (split.offset() == 0) {
          owners.put(split.fileIndex(), plan.getCacheId(taskIndex));
        }
      }
    }
    return owners;
  }
}
