package dev.waybill.storage.table;

import dev.waybill.common.io.FileSplit;
import dev.waybill.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The scan tasks of one table, in (file, offset) order. It retains 12 bytes per task and creates
 * the splits of a task on demand. It is a function of its arguments, so recovery can recompute it.
 */
public final class SplitPlan {
  /** The cost of opening a file, as file bytes. It bounds the number of files in a task. */
  private static final long FILE_OPEN_COST_BYTES = 32 << 10;

  private static final int MAX_FILES_PER_TASK = 1024;

  private final String tableUri;
  private final FileList files;
  private final BitSet selectedFiles;

  // Task i covers the positions from (startFileIndexes[i], startOffsets[i]) to those of task i + 1.
  private final int[] startFileIndexes;
  private final long[] startOffsets;

  SplitPlan(
      String tableUri,
      FileList files,
      BitSet selectedFiles,
      long targetBytes,
      boolean combinesFiles) {
    if (targetBytes <= 0) {
      throw new IllegalArgumentException("targetBytes must be positive: " + targetBytes);
    }
    this.tableUri = tableUri;
    this.files = files;
    this.selectedFiles = selectedFiles;
    IntStream.Builder fileIndexes = IntStream.builder().add(0);
    LongStream.Builder offsets = LongStream.builder().add(0);
    int maxFilesPerTask = combinesFiles ? MAX_FILES_PER_TASK : 1;
    long taskBytes = 0;
    int taskFileCount = 0;
    int fileIndex = 0;
    for (DataFile file : files) {
      long splitCount = selectedFiles.get(fileIndex) ? Math.ceilDiv(file.size(), targetBytes) : 0;
      for (long splitIndex = 0; splitIndex < splitCount; splitIndex++) {
        long splitBytes = file.size() / splitCount;
        boolean isTaskFull =
            taskFileCount == maxFilesPerTask || taskBytes + splitBytes / 2 > targetBytes;
        if (splitIndex > 0 || isTaskFull) {
          fileIndexes.add(fileIndex);
          offsets.add(splitIndex * splitBytes);
          taskBytes = 0;
          taskFileCount = 0;
        }
        taskBytes += Math.max(splitBytes, FILE_OPEN_COST_BYTES);
        taskFileCount++;
      }
      fileIndex++;
    }
    startFileIndexes = fileIndexes.add(fileIndex).build().toArray();
    startOffsets = offsets.add(0).build().toArray();
  }

  /** Returns the number of tasks. Without any file there is one task, which has no splits. */
  public int getTaskCount() {
    return startOffsets.length - 1;
  }

  public List<FileSplit> getSplits(int taskIndex) {
    int firstIndex = startFileIndexes[taskIndex];
    int lastIndex = startFileIndexes[taskIndex + 1];
    long endOffset = startOffsets[taskIndex + 1];
    int endIndex = endOffset > 0 ? lastIndex + 1 : lastIndex;
    List<FileSplit> splits = new ArrayList<>();
    int fileIndex = selectedFiles.nextSetBit(firstIndex);
    while (fileIndex >= 0 && fileIndex < endIndex) {
      Iterator<DataFile> iterator = files.iterateFrom(fileIndex);
      for (; fileIndex < endIndex && selectedFiles.get(fileIndex); fileIndex++) {
        DataFile file = iterator.next();
        long start = fileIndex == firstIndex ? startOffsets[taskIndex] : 0;
        long end = fileIndex == lastIndex ? endOffset : file.size();
        String uri = ObjectStores.joinPath(tableUri, file.path());
        splits.add(new FileSplit(uri, file.size(), file.version(), fileIndex, start, end - start));
      }
      fileIndex = selectedFiles.nextSetBit(fileIndex);
    }
    return splits;
  }
}
