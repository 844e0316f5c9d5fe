package dev.waybill.storage.table;

import dev.waybill.common.io.FileSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The scan tasks of one table. It is a function of its arguments, so recovery can recompute it.
 *
 * <p>Tasks divide a sequence of file ranges. Without a {@link CachePlacement}, that is the selected
 * files in order. With one, it is the ranges of one cache after another, and no task has ranges of
 * two caches. Either way the splits of a task are in (file, offset) order, and are created on
 * demand.
 */
public final class SplitPlan {
  /** The cost of opening a file, as file bytes. It bounds the number of files in a task. */
  private static final long FILE_OPEN_COST_BYTES = 32 << 10;

  private static final int MAX_FILES_PER_TASK = 1024;

  /** A smaller file is rarely divisible, because it has one row group. */
  private static final long MIN_CUT_FILE_BYTES = 8 << 20;

  /**
   * A task that deviates from its target by the target divided by this is not worth another split.
   */
  private static final int MAX_DEVIATION_DIVISOR = 64;

  /** A larger file is divided between caches, so that a scan of few files loads them evenly. */
  private static final long MAX_PLACED_RANGE_BYTES = 32 << 20;

  /** How adjacent ranges are combined into tasks. */
  public enum Grouping {
    /** A task reads at most one file. */
    NONE,
    BY_SIZE
  }

  @FunctionalInterface
  private interface RangeVisitor {
    void visitRange(int rangeIndex, DataFile file, int fileIndex, long start, long end);
  }

  private final FileSelection files;
  private final Grouping grouping;
  private final @Nullable CachePlacement placement;

  /** With a placement: the file index of each range in the high word, and its index in the file. */
  private long[] placedRanges = {};

  /** With a placement: the index of the first range of each cache. */
  private int[] ownerStarts = {};

  // Task i covers the positions from (startIndexes[i], startOffsets[i]) to those of task i + 1.
  private final int[] startIndexes;
  private final long[] startOffsets;

  /**
   * Divides {@code files} into tasks in file order, each of several files if {@code combinesFiles}.
   */
  public SplitPlan(FileSelection files, long targetBytes, boolean combinesFiles) {
    this(files, targetBytes, combinesFiles ? Grouping.BY_SIZE : Grouping.NONE, null);
  }

  /** Divides {@code files} into tasks of about {@code targetBytes} of file size each. */
  public SplitPlan(
      FileSelection files,
      long targetBytes,
      Grouping grouping,
      @Nullable CachePlacement placement) {
    if (targetBytes <= 0) {
      throw new IllegalArgumentException("targetBytes must be positive: " + targetBytes);
    }
    this.files = files;
    this.grouping = grouping;
    this.placement = placement;
    var boundaries = new TaskBoundaries(targetBytes);
    int rangeCount = files.getSnapshot().files().getFileCount();
    if (placement == null) {
      files.visitFiles((file, fileIndex) -> boundaries.addRange(fileIndex, file.size()));
    } else {
      // Decoding a file's entry for each of its ranges would take most of the time.
      long[] fileSizes = placeRanges(placement);
      rangeCount = placedRanges.length;
      for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
        long fileSize = fileSizes[(int) (placedRanges[rangeIndex] >>> Integer.SIZE)];
        int indexInFile = (int) placedRanges[rangeIndex];
        boundaries.addRange(
            rangeIndex,
            getRangeStart(fileSize, indexInFile + 1) - getRangeStart(fileSize, indexInFile));
      }
    }
    startIndexes = boundaries.indexes.add(rangeCount).build().toArray();
    startOffsets = boundaries.offsets.add(0).build().toArray();
  }

  public FileSelection getFiles() {
    return files;
  }

  public Grouping getGrouping() {
    return grouping;
  }

  /** Returns the number of tasks. Without any file there is one task, which has no splits. */
  public int getTaskCount() {
    return startOffsets.length - 1;
  }

  /** Returns the id of the cache that the task's ranges are assigned to, or 0 if there is none. */
  public long getCacheId(int taskIndex) {
    return placement == null || placedRanges.length == 0
        ? 0
        : placement.getCacheId(findOwnerIndex(startIndexes[taskIndex]));
  }

  public List<FileSplit> getSplits(int taskIndex) {
    int firstIndex = startIndexes[taskIndex];
    int lastIndex = startIndexes[taskIndex + 1];
    long endOffset = startOffsets[taskIndex + 1];
    List<FileSplit> splits = new ArrayList<>();
    visitRanges(
        firstIndex,
        endOffset > 0 ? lastIndex + 1 : lastIndex,
        (rangeIndex, file, fileIndex, rangeStart, rangeEnd) -> {
          long start = rangeStart + (rangeIndex == firstIndex ? startOffsets[taskIndex] : 0);
          long end = rangeIndex == lastIndex ? rangeStart + endOffset : rangeEnd;
          splits.add(files.createSplit(file, fileIndex, start, end - start));
        });
    return splits;
  }

  /** Orders the ranges by cache, and returns the size of each selected file by its index. */
  private long[] placeRanges(CachePlacement caches) {
    long[] fileSizes = new long[files.getSnapshot().files().getFileCount()];
    var rangesByOwner = new LongStream.Builder[caches.getCacheCount()];
    Arrays.setAll(rangesByOwner, _ -> LongStream.builder());
    long tableHash = files.getSnapshot().uri().hashCode();
    files.visitFiles((file, fileIndex) -> {
      fileSizes[fileIndex] = file.size();
      for (long index = 0; index < countPlacedRanges(file.size()); index++) {
        long hash = CachePlacement.hashRange(file.path(), tableHash + index);
        rangesByOwner[caches.findOwnerIndex(hash)].add(((long) fileIndex << Integer.SIZE) | index);
      }
    });
    long[][] ranges =
        Arrays.stream(rangesByOwner).map(owned -> owned.build().toArray()).toArray(long[][]::new);
    ownerStarts = new int[ranges.length];
    for (int index = 1; index < ranges.length; index++) {
      ownerStarts[index] = ownerStarts[index - 1] + ranges[index - 1].length;
    }
    placedRanges = Arrays.stream(ranges).flatMapToLong(Arrays::stream).toArray();
    return fileSizes;
  }

  private static long countPlacedRanges(long fileSize) {
    return Math.ceilDiv(fileSize, MAX_PLACED_RANGE_BYTES);
  }

  private static long getRangeStart(long fileSize, long indexInFile) {
    return fileSize * indexInFile / countPlacedRanges(fileSize);
  }

  /** Returns the last cache whose ranges start at or before {@code rangeIndex}. */
  private int findOwnerIndex(int rangeIndex) {
    int index = Arrays.binarySearch(ownerStarts, rangeIndex);
    while (index >= 0 && index + 1 < ownerStarts.length && ownerStarts[index + 1] == rangeIndex) {
      index++;
    }
    return index < 0 ? ~index - 1 : index;
  }

  private void visitRanges(int startIndex, int endIndex, RangeVisitor visitor) {
    if (placement == null) {
      files.visitFiles(
          startIndex,
          endIndex,
          (file, index) -> visitor.visitRange(index, file, index, 0, file.size()));
      return;
    }
    for (int rangeIndex = startIndex; rangeIndex < endIndex; rangeIndex++) {
      int fileIndex = (int) (placedRanges[rangeIndex] >>> Integer.SIZE);
      long indexInFile = (int) placedRanges[rangeIndex];
      DataFile file = files.getSnapshot().files().getFile(fileIndex);

      visitor.visitRange(
          rangeIndex,
          file,
          fileIndex,
          getRangeStart(file.size(), indexInFile),
          getRangeStart(file.size(), indexInFile + 1));
    }
  }

  private final class TaskBoundaries {
    final IntStream.Builder indexes = IntStream.builder().add(0);
    final LongStream.Builder offsets = LongStream.builder().add(0);
    private final long targetBytes;
    private long taskBytes;
    private int taskFileCount;
    private boolean endsTask;

    TaskBoundaries(long targetBytes) {
      this.targetBytes = targetBytes;
    }

    void addRange(int rangeIndex, long rangeBytes) {
      if (placement == null
          && grouping == Grouping.BY_SIZE
          && rangeBytes > Math.max(targetBytes / MAX_DEVIATION_DIVISOR, MIN_CUT_FILE_BYTES)) {
        addLargeFile(rangeIndex, rangeBytes);
        return;
      }
      long splitCount = Math.ceilDiv(rangeBytes, targetBytes);
      endsTask |= taskFileCount > 0 && Arrays.binarySearch(ownerStarts, rangeIndex) >= 0;
      for (long splitIndex = 0; splitIndex < splitCount; splitIndex++) {
        long splitBytes = rangeBytes / splitCount;
        if (splitIndex > 0 || endsTask || taskBytes + splitBytes / 2 > targetBytes) {
          startTask(rangeIndex, splitIndex * splitBytes);
        }
        taskBytes += Math.max(splitBytes, FILE_OPEN_COST_BYTES);
        taskFileCount++;
      }
      endsTask = taskFileCount == (grouping == Grouping.NONE ? 1 : MAX_FILES_PER_TASK);
    }

    /** Fills each task to its target, so that the task count does not depend on the file sizes. */
    private void addLargeFile(int fileIndex, long fileBytes) {
      long toleranceBytes = targetBytes / MAX_DEVIATION_DIVISOR;
      for (long offset = 0; offset < fileBytes; ) {
        if (endsTask || taskBytes >= targetBytes - toleranceBytes) {
          startTask(fileIndex, offset);
        }
        long remainingBytes = fileBytes - offset;
        long freeBytes = targetBytes - taskBytes;
        long splitBytes = remainingBytes <= freeBytes + toleranceBytes ? remainingBytes : freeBytes;
        offset += splitBytes;
        taskBytes += splitBytes;
        endsTask = ++taskFileCount == MAX_FILES_PER_TASK;
      }
    }

    private void startTask(int rangeIndex, long offset) {
      indexes.add(rangeIndex);
      offsets.add(offset);
      taskBytes = 0;
      taskFileCount = 0;
    }
  }
}
