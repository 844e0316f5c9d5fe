package dev.waybill.coordinator.simulation;

import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.log.LeaderLease;
import dev.waybill.coordinator.planning.Planner;
import dev.waybill.coordinator.planning.RestoredPlans;
import dev.waybill.coordinator.run.LeaderCrashes;
import dev.waybill.coordinator.scheduler.Scheduler;
import dev.waybill.coordinator.scheduler.SchedulerInvariants;
import dev.waybill.coordinator.scheduler.context.SchedulerEnvironment;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.QueryArchive;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.StoreToken;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A coordinator process: the production lease, log and scheduler on simulated time. */
final class SimulatedCoordinator implements ConnectionListener {
  final SimulatedProcess process;

  /** Until this time the lease is not polled, so a leader does not notice its successor. */
  long leaseStalledUntilMillis;

  long clockSkewMillis;

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final String buildId;
  private final LeaderLease lease;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private Scheduler scheduler;
  private long epoch;
  private boolean isResigning;
  private boolean isFinishScheduled;

  SimulatedCoordinator(SimulatedCluster cluster, String host) {
    this.cluster = cluster;
    events = cluster.events;
    buildId = cluster.buildId;
    process = new SimulatedProcess(events, host);
    lease =
        new LeaderLease(
            cluster.store,
            new UUID(0, events.random.nextLong()),
            host,
            LeaderLease.DEFAULT_TIMEOUT,
            () -> TimeUnit.MILLISECONDS.toNanos(events.getNowMillis()));
    process.execute(this::pollLease);
    process.scheduleRepeatedly(LeaderLease.POLL_INTERVAL.toMillis(), this::pollLease);
    process.scheduleRepeatedly(Scheduler.TICK_MILLIS, () -> deliverEvent(Scheduler::onTick));
  }

  boolean isLeader() {
    return process.isAlive() && scheduler != null;
  }

  long getEpoch() {
    return epoch;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Runs {@code event} if this coordinator leads. Several events may precede finishEvents. */
  void deliverEvent(Consumer<Scheduler> event) {
    if (scheduler == null || isResigning) {
      return;
    }
    event.accept(scheduler);
    if (!isFinishScheduled) {
      isFinishScheduled = true;
      process.execute(() -> {
        isFinishScheduled = false;
        if (scheduler != null) {
          scheduler.finishEvents();
          if (cluster.checksSchedulerState) {
            SchedulerInvariants.verify(scheduler);
          }
        }
      });
    }
  }

  @Override
  public void onConnected(Connection connection) {
    connections.add(connection);
    deliverEvent(leader -> leader.onConnected(connection));
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    deliverEvent(leader -> leader.onFrame(connection, frame));
  }

  @Override
  public void onClosed(Connection connection) {
    connections.remove(connection);
    deliverEvent(leader -> leader.onClosed(connection));
  }

  private void pollLease() {
    if (events.getNowMillis() < leaseStalledUntilMillis) {
      return;
    }
    try {
      if (isResigning) {
        endTerm();
        lease.releaseLease();
      } else if (scheduler == null && lease.tryAcquire()) {
        startTerm();
      } else if (scheduler != null && !lease.tryRenew()) {
        endTerm();
      }
    } catch (WaybillException e) {
      events.checkInvariant(e.getCode().isRetryable(), "recovery failed with %s", e);
    }
  }

  private void startTerm() {
    FencedLog.Recovery recovery = FencedLog.recoverLog(cluster.store);
    DurableState state = DurableState.replayLog(recovery);
    if (epoch == 0 && !lease.wasReleased()) {
      LeaderCrashes.recordCrash(
          recovery.log(), state, cluster.store, /* hasSchedulerFailed= */ false);
    }
    long termEpoch = recovery.log().getEpoch();
    epoch = termEpoch;
    BooleanSupplier isCurrentTerm = () -> scheduler != null && epoch == termEpoch;
    Executor eventLoop =
        action ->
            process.execute(() -> {
              if (isCurrentTerm.getAsBoolean()) {
                deliverEvent(_ -> action.run());
              }
            });
    // Background work continues after the term has ended, as it does on real threads.
    Executor backgroundPool = action -> process.schedule(events.random.nextInt(1, 20), action);
    var log =
        new SimulatedLog(
            recovery.log(),
            events,
            backgroundPool,
            eventLoop,
            () -> eventLoop.execute(this::endTerm));
    Planner planner = Objects.requireNonNullElse(cluster.plannerOverride, cluster.planner);
    scheduler =
        new Scheduler(
            cluster.options,
            new SchedulerEnvironment(
                termEpoch,
                buildId,
                SimulatedCluster.CLUSTER_ID,
                StoreToken.getDefaultInstance(),
                StoreOrigin.getDefaultInstance(),
                cluster.maxMetadataBytes,
                () -> Instant.ofEpochMilli(events.getNowMillis() + clockSkewMillis),
                log,
                cluster.store,
                new QueryArchive(cluster.store),
                planner,
                eventLoop,
                backgroundPool,
                backgroundPool,
                backgroundPool,
                backgroundPool,
                this::resignToStandby),
            state,
            RestoredPlans.restorePlans(state, planner, buildId, Runnable::run, Duration.ZERO));
    connections.forEach(connection -> deliverEvent(leader -> leader.onConnected(connection)));
  }

  private boolean resignToStandby() {
    isResigning =
        cluster.coordinators.stream().anyMatch(other -> other != this && other.process.isAlive());
    return isResigning;
  }

  private void endTerm() {
    scheduler = null;
    isResigning = false;
    connections.forEach(Connection::close);
    connections.clear();
  }
}
