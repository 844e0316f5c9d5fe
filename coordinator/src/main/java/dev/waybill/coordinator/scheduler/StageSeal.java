package dev.waybill.coordinator.scheduler;

import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.OutputSource;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.SealReply;
import dev.waybill.protocol.message.SealRequest;
import dev.waybill.protocol.worker.PartitionTotals;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the per-partition totals of a complete shuffle, with one reply per worker. The totals
 * only size tasks, so what a worker does not report is assumed to be uniformly distributed.
 */
final class StageSeal {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final int MAX_OUTSTANDING_BYTES = 32 << 20;
  private static final int REPLY_BYTES_PER_PARTITION = 4;

  // A shuffle below both limits feeds one task and needs no merge, so it skips the round trip.
  private static final long MIN_SEALED_BYTES = 256 << 10;
  private static final int MIN_SEALED_MAP_COUNT = 64;

  private record Request(OutputSource source, WorkerChannel channel) {}

  private final long shuffleId;
  private final StageStatistics statistics;
  private final PartitionTotals totals;
  private final long deadlineMillis;
  private final Deque<OutputSource> unsentSources = new ArrayDeque<>();
  private final Map<Integer, Request> requestsByWorkerId = new LinkedHashMap<>();
  private boolean isComplete;

  StageSeal(LocationTable table, StageStatistics statistics, long nowMillis) {
    this.statistics = statistics;
    shuffleId = table.getShuffleId();
    totals =
        new PartitionTotals(
            new long[table.getPartitionCount()], new long[table.getPartitionCount()]);
    deadlineMillis = nowMillis + TIMEOUT_MILLIS;
    unsentSources.addAll(selectSources(table, statistics));
  }

  /** Tells the workers the accepted attempts after a recomputation, so that they merge them. */
  static void requestMerge(
      LocationTable table, StageStatistics statistics, WorkerRegistry workers) {
    for (OutputSource source : selectSources(table, statistics)) {
      WorkerState worker = workers.findWorker(source.worker().workerId());
      WorkerChannel channel = worker == null ? null : worker.findAttachedChannel();
      if (channel != null) {
        sendRequest(channel, table.getShuffleId(), source, false);
      }
    }
  }

  /** Sends requests within the limit on outstanding replies, repeating those of closed channels. */
  void advance(WorkerRegistry workers, long nowMillis) {
    if (isComplete) {
      return;
    }
    requestsByWorkerId
        .values()
        .removeIf(request -> request.channel().isClosed && unsentSources.add(request.source()));
    int maxRequestCount =
        Math.max(1, MAX_OUTSTANDING_BYTES / REPLY_BYTES_PER_PARTITION / totals.rowCounts().length);
    for (int remaining = unsentSources.size();
        remaining > 0 && requestsByWorkerId.size() < maxRequestCount;
        remaining--) {
      OutputSource source = unsentSources.removeFirst();
      WorkerState worker = workers.findWorker(source.worker().workerId());
      WorkerChannel channel = worker == null ? null : worker.findAttachedChannel();
      if (channel != null) {
        sendRequest(channel, shuffleId, source, true);
        requestsByWorkerId.put(source.worker().workerId(), new Request(source, channel));
      } else if (worker != null) {
        unsentSources.addLast(source);
      }
    }
    if ((unsentSources.isEmpty() && requestsByWorkerId.isEmpty()) || nowMillis >= deadlineMillis) {
      unsentSources.clear();
      requestsByWorkerId.clear();
      distributeRemainder(totals.rowCounts(), statistics.rowCount());
      distributeRemainder(totals.byteCounts(), statistics.byteCount());
      isComplete = true;
    }
  }

  void addReply(int workerId, SealReply reply) {
    if (requestsByWorkerId.remove(workerId) == null) {
      return;
    }
    int partitionIndex = 0;
    for (int entryIndex = 0; entryIndex < reply.getPartitionGapsCount(); entryIndex++) {
      partitionIndex += reply.getPartitionGaps(entryIndex);
      totals.rowCounts()[partitionIndex] += reply.getRowCounts(entryIndex);
      totals.byteCounts()[partitionIndex] += reply.getByteCounts(entryIndex);
    }
  }

  boolean isComplete() {
    return isComplete;
  }

  PartitionTotals getTotals() {
    return totals;
  }

  private static List<OutputSource> selectSources(LocationTable table, StageStatistics statistics) {
    boolean isSmall =
        statistics.byteCount() + statistics.rowCount() < MIN_SEALED_BYTES
            && table.getMapCount() < MIN_SEALED_MAP_COUNT;
    return isSmall || table.getPartitionCount() == 1 ? List.of() : table.getSources();
  }

  private static void sendRequest(
      WorkerChannel channel, long shuffleId, OutputSource source, boolean isReplyExpected) {
    var request =
        SealRequest.newBuilder().setShuffleId(shuffleId).setIsReplyExpected(isReplyExpected);
    Arrays.stream(source.mapIndexes()).forEach(request::addMapIndexes);
    Arrays.stream(source.attempts()).forEach(request::addAttempts);
    channel.sendMessage(CoordinatorMessage.newBuilder().setSealRequest(request));
  }

  private static void distributeRemainder(long[] counts, long expectedSum) {
    long remainder =
        Math.ceilDiv(Math.max(0, expectedSum - Arrays.stream(counts).sum()), counts.length);
    Arrays.setAll(counts, index -> counts[index] + remainder);
  }
}
