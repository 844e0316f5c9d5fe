package dev.waybill.coordinator.scheduler;

import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.message.Heartbeat;
import dev.waybill.protocol.message.Registration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one worker incarnation. */
final class WorkerState {
  private static final long SUSPICION_MILLIS = 3000;

  final WorkerEntry entry;

  /** The queued and running attempts, in launch order. */
  final SequencedMap<AttemptId, Attempt> attempts = new LinkedHashMap<>();

  /** The connection on which the worker registered last, which may await the reply. */
  @Nullable WorkerChannel channel;

  Registration registration = Registration.getDefaultInstance();
  Heartbeat heartbeat = Heartbeat.getDefaultInstance();
  boolean isDurable;
  boolean isRemoved;

  /** Whether the worker's end closed the last connection, which suggests a crash. */
  boolean hasClosedConnection;

  long lastMessageMillis;
  long removalDeadlineMillis;
  long excludedUntilMillis;

  /** The sum of the weights of {@link #attempts}. Only {@link WorkerPool} changes it. */
  long load;

  WorkerState(WorkerEntry entry) {
    this.entry = entry;
  }

  int getId() {
    return entry.workerId();
  }

  /** Returns the channel if the worker's registration on it was accepted. */
  @Nullable WorkerChannel findAttachedChannel() {
    return isDurable ? channel : null;
  }

  WorkerInfo.Status getStatus(long nowMillis) {
    if (findAttachedChannel() == null) {
      return WorkerInfo.Status.DISCONNECTED;
    }
    if (nowMillis - lastMessageMillis >= SUSPICION_MILLIS || nowMillis >= removalDeadlineMillis) {
      return WorkerInfo.Status.SUSPECTED;
    }
    if (heartbeat.getIsDraining()) {
      return WorkerInfo.Status.DRAINING;
    }
    return nowMillis < excludedUntilMillis ? WorkerInfo.Status.EXCLUDED : WorkerInfo.Status.ACTIVE;
  }

  boolean isResponsive(long nowMillis) {
    WorkerInfo.Status status = getStatus(nowMillis);
    return status != WorkerInfo.Status.DISCONNECTED && status != WorkerInfo.Status.SUSPECTED;
  }

  WorkerInfo describeWorker(long nowMillis) {
    return new WorkerInfo(
        entry.workerId(),
        entry.incarnation(),
        entry.host(),
        entry.shufflePort(),
        entry.slotCount(),
        getStatus(nowMillis),
        registration.getProcessId(),
        registration.getDataDirectory(),
        attempts.size(),
        registration.getMemoryBytes(),
        heartbeat.getReservedMemoryBytes(),
        heartbeat.getDiskBytes());
  }
}
