package dev.waybill.shuffle.output;

import dev.waybill.common.thread.TaskState;
import dev.waybill.metadata.StageId;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.read.Futures;
import dev.waybill.shuffle.run.RunStorageFactory;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The segments of a worker that occupy memory. When a writer finds none left, the largest segment
 * is merged and written, and the writer waits for that. Thread-safe.
 */
final class SegmentBuffer {
  private final RunStorageFactory storageFactory;
  private final RunMerger merger;
  private final Set<MergedSegment> unwrittenSegments = ConcurrentHashMap.newKeySet();

  SegmentBuffer(RunStorageFactory storageFactory, RunMerger merger) {
    this.storageFactory = storageFactory;
    this.merger = merger;
  }

  /** The caller must eventually start the merge of the segment, which releases its memory. */
  MergedSegment createSegment(StageId shuffleId, RunMerger.Target target, PageGroups groups) {
    var segment = new MergedSegment(merger, target, storageFactory.createBuffer(shuffleId), groups);
    unwrittenSegments.add(segment);
    var _ = segment.getCompletion().thenRun(() -> unwrittenSegments.remove(segment));
    return segment;
  }

  /** Waits until the largest segment is written. Returns false if no segment occupies memory. */
  boolean tryFreeMemory(Runnable cancellationCheck) {
    MergedSegment largest =
        unwrittenSegments.stream()
            .max(Comparator.comparingLong(MergedSegment::getByteCount))
            .orElse(null);
    if (largest == null || largest.getByteCount() == 0) {
      return false;
    }
    largest.startMerge();
    var _ = Futures.awaitResult(largest.getCompletion(), TaskState.DISK, cancellationCheck);
    return true;
  }
}
