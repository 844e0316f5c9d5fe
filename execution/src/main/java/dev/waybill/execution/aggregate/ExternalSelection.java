package dev.waybill.execution.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.sort.OrderStatistics;
import dev.waybill.execution.spill.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds order statistics of a few groups that are too large for memory, without sorting. It spills
 * pairs of group id and long. Each pass over them builds a histogram of the range that is known to
 * contain a requested value, and narrows that range to one bucket.
 */
final class ExternalSelection implements BatchSink, AutoCloseable {
  /** Limits the number of histograms. A smaller group is left to the caller. */
  private static final int MAX_LARGE_GROUP_COUNT = 64;

  private static final int TOTAL_BUCKET_COUNT = 1 << 17;
  private static final int MIN_BUCKET_COUNT = 256;

  /** The search for one order statistic. It is complete when {@code low == high}. */
  private static final class Search {
    final long valueIndex;
    long remainingIndex;
    long low;
    long high;
    long smallestValue;
    long largestValue;
    int shift;
    long[] counts = new long[0];

    Search(long valueIndex, long low, long high) {
      this.valueIndex = valueIndex;
      remainingIndex = valueIndex;
      this.low = low;
      this.high = high;
    }

    void startPass(int bucketCount) {
      shift =
          Math.max(
              0,
              Long.SIZE
                  - Long.numberOfLeadingZeros(high - low)
                  - Integer.numberOfTrailingZeros(bucketCount));
      counts = new long[bucketCount];
      smallestValue = high;
      largestValue = low;
    }

    void addValues(long[] values, int[] rows, int start, int end) {
      for (int index = start; index < end; index++) {
        long value = values[rows[index]];
        if (Long.compareUnsigned(value - low, high - low) <= 0) {
          counts[(int) ((value - low) >>> shift)]++;
          smallestValue = Math.min(smallestValue, value);
          largestValue = Math.max(largestValue, value);
        }
      }
    }

    void finishPass() {
      int bucket = 0;
      while (remainingIndex >= counts[bucket]) {
        remainingIndex -= counts[bucket++];
      }
      long bucketStart = low + ((long) bucket << shift);
      boolean containsLargest = (largestValue - bucketStart) >>> shift == 0;
      high = containsLargest ? largestValue : bucketStart + (1L << shift) - 1;
      low = Math.max(bucketStart, smallestValue);
    }
  }

  /** A large group. Slot 0 stands for all other groups. */
  private record LargeGroup(int slot, List<Search> searches) {}

  private final SpillFile file;
  private final List<LargeGroup> largeGroups = new ArrayList<>();
  private final int[] rowSlots = new int[Batch.MAX_ROW_COUNT];
  private final int[] rowsBySlot = new int[Batch.MAX_ROW_COUNT];
  private final int[] slotOffsets = new int[MAX_LARGE_GROUP_COUNT + 2];
  private long[] groupSizes = new long[0];
  private byte[] groupSlots = new byte[0];
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  ExternalSelection(TaskContext context) {
    file = new SpillFile(context, List.of(Type.BIGINT, Type.BIGINT));
  }

  void reserveGroups(int groupCount) {
    if (groupSizes.length < groupCount) {
      groupSizes = Arrays.copyOf(groupSizes, Math.max(groupCount, 2 * groupSizes.length));
      groupSlots = new byte[groupSizes.length];
    }
  }

  long getRetainedBytes() {
    return (Long.BYTES + 1L) * groupSizes.length;
  }

  @Override
  public void addBatch(Batch pairs) {
    long[] groupIds = getLongs(pairs, 0);
    for (int row = 0; row < pairs.rowCount(); row++) {
      groupSizes[(int) groupIds[row]]++;
    }
    minimum =
        Math.min(minimum, OrderStatistics.findMinimum(getLongs(pairs, 1), 0, pairs.rowCount()));
    maximum =
        Math.max(maximum, OrderStatistics.findMaximum(getLongs(pairs, 1), 0, pairs.rowCount()));
    file.addBatch(pairs);
  }

  /** Finds, in each large group, the values at the indexes that its size is mapped to. */
  void selectValues(LongFunction<LongStream> indexesForGroupSize) {
    for (int groupId = 0; groupId < groupSizes.length; groupId++) {
      if (groupSizes[groupId] > file.getRowCount() / MAX_LARGE_GROUP_COUNT) {
        List<Search> searches =
            indexesForGroupSize
                .apply(groupSizes[groupId])
                .distinct()
                .mapToObj(index -> new Search(index, minimum, maximum))
                .toList();
        largeGroups.add(new LargeGroup(largeGroups.size() + 1, searches));
        groupSlots[groupId] = (byte) largeGroups.size();
      }
    }
    List<Search> pending = new ArrayList<>();
    largeGroups.forEach(group -> pending.addAll(group.searches()));
    while (true) {
      pending.removeIf(search -> search.low == search.high);
      if (pending.isEmpty()) {
        return;
      }
      int bucketCount =
          Math.max(MIN_BUCKET_COUNT, Integer.highestOneBit(TOTAL_BUCKET_COUNT / pending.size()));
      pending.forEach(search -> search.startPass(bucketCount));
      file.readAll(this::updateHistograms);
      pending.forEach(Search::finishPass);
    }
  }

  /** Pushes the pairs of the other groups to {@code sink}. */
  void transferSmallGroups(BatchSink sink) {
    if (IntStream.range(0, groupSizes.length)
        .allMatch(groupId -> isLarge(groupId) || groupSizes[groupId] == 0)) {
      return;
    }
    var selector = new BatchSelector(List.of(Type.BIGINT, Type.BIGINT));
    file.readAll(pairs -> {
      groupRowsBySlot(pairs);
      if (slotOffsets[1] > 0) {
        sink.addBatch(selector.selectRows(pairs, rowsBySlot, 0, slotOffsets[1]));
      }
    });
  }

  boolean isLarge(int groupId) {
    return groupSlots[groupId] > 0;
  }

  long getGroupSize(int groupId) {
    return groupSizes[groupId];
  }

  /** Returns a value that {@link #selectValues} has found. */
  long getValue(int groupId, long valueIndex) {
    return largeGroups.get(groupSlots[groupId] - 1).searches().stream()
        .filter(search -> search.valueIndex == valueIndex)
        .findFirst()
        .orElseThrow()
        .low;
  }

  @Override
  public void close() {
    file.close();
  }

  private static long[] getLongs(Batch pairs, int columnIndex) {
    return ((LongVector) pairs.getColumn(columnIndex)).values();
  }

  private void updateHistograms(Batch pairs) {
    groupRowsBySlot(pairs);
    for (LargeGroup group : largeGroups) {
      for (Search search : group.searches()) {
        if (search.low != search.high) {
          search.addValues(
              getLongs(pairs, 1),
              rowsBySlot,
              slotOffsets[group.slot()],
              slotOffsets[group.slot() + 1]);
        }
      }
    }
  }

  private void groupRowsBySlot(Batch pairs) {
    long[] groupIds = getLongs(pairs, 0);
    for (int row = 0; row < pairs.rowCount(); row++) {
      rowSlots[row] = groupSlots[(int) groupIds[row]];
    }
    Selections.groupRows(
        rowSlots, pairs.rowCount(), largeGroups.size() + 1, slotOffsets, rowsBySlot);
  }
}
