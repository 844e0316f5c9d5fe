package dev.waybill.protocol.worker;

import dev.waybill.metadata.FetchActivity;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.message.DiskStatus;
import dev.waybill.protocol.message.HeldBuckets;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.StoreToken;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The task runner and shuffle storage that a {@link WorkerSession} controls. Calls come from one
 * control thread, which also sends heartbeats, so they must not wait for tasks. Those that may
 * block come from one other thread.
 */
public interface WorkerBackend {
  /** Returns the random id of the current incarnation. */
  UUID getIncarnation();

  /** Discards all outputs and chooses a new incarnation id. All tasks are already canceled. */
  void restartIncarnation();

  /** Reads {@code StoreKeys.CLUSTER_ID} from the store; returns "" if absent. May block. */
  String readClusterId();

  /** May block. */
  default StoreOrigin readStoreOrigin() {
    return StoreOrigin.getDefaultInstance();
  }

  /** Returns the id under which this process reports its crash, or "" if it reports none. */
  default String getCrashReportId() {
    return System.getProperty(StoreKeys.CRASH_REPORT_ID_PROPERTY, "");
  }

  /** Returns whether the store has the object {@code token}. May block. */
  default boolean hasStoreToken(StoreToken token) {
    return true;
  }

  /**
   * Queues {@code tasks}. Tasks start in arrival order, one per slot, except that the first task of
   * a shared fetch starts early. Consecutive elements usually have adjacent partition ranges and
   * can share a fetch.
   *
   * @param inputTables the table of each {@code ShuffleRead.stageId()} of the stage. One version is
   *     always the same instance
   */
  void launchTasks(
      StageContext stage, Map<PlanStageId, LocationTable> inputTables, List<TaskAssignment> tasks);

  /** Cancels the attempt if it is queued or running. */
  void cancelTask(AttemptId id);

  /** Computes the totals of the accepted outputs. A failure only costs statistics. */
  CompletableFuture<PartitionTotals> sealShuffle(
      StageId shuffleId, int[] mapIndexes, int[] attempts);

  /** Copies accepted outputs to one object in the store, and returns its size. */
  default CompletableFuture<Long> uploadOutputs(
      StageId shuffleId, int[] mapIndexes, int[] attempts, double value) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("The worker has no store"));
  }

  /** Receives the thread-safe lookup of the newest tables, which running readers may follow. */
  default void followTables(Function<StageId, @Nullable LocationTable> tableLookup) {}

  /**
   * Returns the partitions whose tasks need no further fetch, now that {@code task} has succeeded.
   */
  default FetchRange findLocalRange(StageId stageId, TaskInput task) {
    return FetchRange.EMPTY;
  }

  /**
   * Closes the values that the stage's tasks share, once its canceled tasks have stopped. Outputs
   * stay. A recomputation may launch tasks of the stage again.
   */
  void finishStage(StageId stageId);

  /**
   * Deletes the outputs of the shuffle, if any, and what readers cached about it. A recomputation
   * may write to the same shuffle again, with new attempt numbers.
   */
  void releaseShuffle(StageId shuffleId);

  /** Fails the pending fetches from a removed worker and closes the connections to it. */
  void disconnectWorker(WorkerEntry worker);

  /** Tests, within about 1.5 s, whether the shuffle port of {@code peer} accepts a connection. */
  CompletableFuture<Boolean> probePeer(WorkerEntry peer);

  /**
   * Reads the footers or samples that a request of the file index names. Empty content declines it.
   */
  default CompletableFuture<byte[]> serveIndexRequest(byte[] request) {
    return CompletableFuture.completedFuture(new byte[0]);
  }

  /** Returns the activity since the previous call. */
  FetchActivity pollFetchActivity();

  ResourceUsage getResourceUsage();

  /** Returns the CPU time of the process by the ordinal of {@code ThreadKind}, or nothing. */
  default List<Long> measureCpuMillis() {
    return List.of();
  }

  /** The default describes a worker whose disk space is unlimited. */
  default DiskStatus getDiskStatus() {
    return DiskStatus.newBuilder().setLimitBytes(1L << 46).setFreeBytes(1L << 46).build();
  }

  /** Replaces the layouts whose buckets the cache must not evict. */
  default void pinLayouts(Set<String> layoutIds) {}

  /** Of the entries of one layout, keeps only {@code held} pinned. */
  default void pinHeldBuckets(HeldBuckets held) {}

  /** Returns the counters so far of the attempts that have run for a heartbeat interval. */
  default Map<AttemptId, TaskOutcome.Succeeded> measureRunningTasks() {
    return Map.of();
  }
}
