package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.TaskInput;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedFetchesTest {
  private static final int TARGET_RESPONSE_BYTES = 256 << 10;

  /** The tasks of an owner start anywhere in its range, and continue cyclically. */
  @Test
  void fetchesEachPartitionOnceAndFreesEveryCopy() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      int taskCount = 1 + random.nextInt(100);
      int taskWidth = 1 << random.nextInt(4);
      int taskBytes = 1 << random.nextInt(19);
      int firstIndex = random.nextInt(taskCount);
      var fetches = new SharedFetches();
      var pendingTasks = new BitSet();
      pendingTasks.set(0, taskCount);
      int[] fetchCounts = new int[taskCount * taskWidth];
      var requestCount = new AtomicInteger();
      var openCopyCount = new AtomicInteger();
      BiConsumer<Integer, Integer> fetcher =
          (start, end) -> {
            requestCount.incrementAndGet();
            IntStream.range(start, end).forEach(partition -> fetchCounts[partition]++);
          };

      for (int step = 0; step < taskCount; step++) {
        int index = (firstIndex + step) % taskCount;
        var task = new TaskInput(List.of(), index * taskWidth, (index + 1) * taskWidth, 1, 0, 0);
        var expectedRange =
            new FetchRange(
                (pendingTasks.previousClearBit(index) + 1) * taskWidth,
                pendingTasks.nextClearBit(index) * taskWidth);
        pendingTasks.clear(index);
        SharedFetches.Range range =
            fetches.joinRange(task, expectedRange, (double) taskBytes / taskWidth, 1);
        if (range == null) {
          fetcher.accept(task.partitionStart(), task.partitionEnd());
          continue;
        }
        assertThat(task.partitionStart()).isBetween(range.start(), range.end() - taskWidth);
        assertThat((long) (range.end() - range.start()) / taskWidth * taskBytes)
            .isLessThanOrEqualTo(2L * TARGET_RESPONSE_BYTES);
        var _ =
            range
                .copy()
                .getValue(
                    true,
                    AutoCloseable.class,
                    () -> {
                      fetcher.accept(range.start(), range.end());
                      openCopyCount.incrementAndGet();
                      return openCopyCount::decrementAndGet;
                    },
                    () -> {});
        range.copy().release();
      }

      assertThat(fetchCounts).as("seed %d", seed).containsOnly(1);
      assertThat(openCopyCount).as("seed %d", seed).hasValue(0);
      int totalBytes = taskCount * taskBytes;
      assertThat(requestCount.get())
          .as("seed %d", seed)
          .isLessThanOrEqualTo(
              totalBytes <= TARGET_RESPONSE_BYTES / 4
                  ? 3
                  : 8 + 4 * totalBytes / TARGET_RESPONSE_BYTES);
    }
  }

  @Test
  void freesRangeOfUnlaunchedTasksWithTheStage() {
    var fetches = new SharedFetches();
    var closeCount = new AtomicInteger();
    SharedFetches.Range range =
        fetches.joinRange(new TaskInput(List.of(), 3, 4, 1, 0, 0), new FetchRange(0, 10), 1, 1);
    var _ =
        range
            .copy()
            .getValue(true, AutoCloseable.class, () -> closeCount::incrementAndGet, () -> {});

    fetches.close();
    assertThat(closeCount).hasValue(0);
    range.copy().release();

    assertThat(closeCount).hasValue(1);
  }
}
