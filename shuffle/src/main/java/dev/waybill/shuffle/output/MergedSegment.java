package dev.waybill.shuffle.output;

import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.run.EncodedRun;
import dev.waybill.shuffle.run.Run;
import dev.waybill.shuffle.run.RunStorage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs of several attempts of one shuffle that are collected in memory and then written together in
 * partition order, so that a reader needs one large disk read instead of one per run. Thread-safe.
 *
 * <p>It is unknown yet which attempts the coordinator will accept. Each merged row therefore has
 * the tag of its attempt, and a request that names only some of them is filtered. If the merge
 * fails, the runs stay in memory and are served from there.
 *
 * <p>Runs whose pages end at the readers' groups are only interleaved, so they need no tags.
 */
final class MergedSegment {
  private static final Logger LOGGER = LoggerFactory.getLogger(MergedSegment.class);
  private static final int MAX_RUN_COUNT = 1024;
  private static final long MAX_BYTES = 1L << 30;

  /** A longer stripe is read no faster, and delays the readers of the last segment. */
  private static final long MAX_STRIPE_BYTES = 128 << 10;

  private final RunMerger merger;
  private final RunMerger.Target target;
  private final RunStorage buffer;

  /** The groups by which the runs are interleaved, or none if their rows are merged. */
  private final PageGroups groups;

  private final Map<Integer, Integer> tagsByWriterId = new HashMap<>();

  /**
   * The runs by tag: buffered, or interleaved. It is constant during the merge, and empty after a
   * successful merge of rows.
   */
  private final List<List<Run>> runsByTag = new ArrayList<>();

  /** Empty if {@link #runsByTag} has the rows. */
  private final CompletableFuture<Optional<List<Run>>> mergedRuns = new CompletableFuture<>();

  private int runCount;
  private volatile long byteCount;
  private volatile boolean isOpen = true;

  /** Takes ownership of {@code buffer}. */
  MergedSegment(RunMerger merger, RunMerger.Target target, RunStorage buffer, PageGroups groups) {
    this.groups = groups;
    this.merger = merger;
    this.target = target;
    this.buffer = buffer;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns whether the merge has yet to start. */
  boolean isOpen() {
    return isOpen;
  }

  /** Completes when the merge has ended. It never fails. */
  CompletableFuture<?> getCompletion() {
    return mergedRuns;
  }

  /** Returns false if the merge has started or no memory is left. */
  synchronized boolean tryAddRun(int writerId, EncodedRun encodedRun) {
    Run run = isOpen ? buffer.tryAppendToMemory(encodedRun) : null;
    if (run == null) {
      return false;
    }
    int tag = tagsByWriterId.computeIfAbsent(writerId, _ -> runsByTag.size());
    if (tag == runsByTag.size()) {
      runsByTag.add(new ArrayList<>());
    }
    runsByTag.get(tag).add(run);
    byteCount += run.storedLength();
    if (++runCount == MAX_RUN_COUNT
        || byteCount >= (isInterleaved() ? MAX_STRIPE_BYTES * groups.getCount() : MAX_BYTES)) {
      startMerge();
    }
    return true;
  }

  /** Does nothing if the merge has started. */
  synchronized void startMerge() {
    if (!isOpen) {
      return;
    }
    isOpen = false;
    if (target.storage().tryRetain()) {
      var _ =
          (isInterleaved()
                  ? merger.startInterleaving(runsByTag, groups, target)
                  : merger.startMerge(runsByTag, target))
              .whenComplete(this::finishMerge);
    } else {
      buffer.release();
      mergedRuns.complete(Optional.empty());
    }
  }

  /** Merges the segment if necessary, and returns the runs with the rows of {@code writerIds}. */
  CompletableFuture<List<Run>> selectRuns(List<Integer> writerIds) {
    startMerge();
    var tags = new BitSet();
    writerIds.forEach(id -> tags.set(Objects.requireNonNull(tagsByWriterId.get(id))));
    return mergedRuns.thenApply(merged -> {
      if (merged.isEmpty()) {
        return tags.stream().boxed().flatMap(tag -> runsByTag.get(tag).stream()).toList();
      }
      return tags.cardinality() == tagsByWriterId.size()
          ? merged.get()
          : merged.get().stream().map(run -> run.withIncludedTags(tags)).toList();
    });
  }

  private boolean isInterleaved() {
    return groups.getCount() > 0;
  }

  private void finishMerge(@Nullable List<Run> runs, @Nullable Throwable failure) {
    if (runs != null) {
      if (isInterleaved()) {
        Iterator<Run> writtenRuns = runs.iterator();
        runsByTag.forEach(tagRuns -> tagRuns.replaceAll(_ -> writtenRuns.next()));
      } else {
        runsByTag.clear();
      }
      buffer.release();
    } else {
      LOGGER.debug("A segment of {} bytes stays in memory", byteCount, failure);
      target.storage().addReleaseAction(buffer::release);
    }
    target.storage().release();
    mergedRuns.complete(isInterleaved() ? Optional.empty() : Optional.ofNullable(runs));
  }
}
