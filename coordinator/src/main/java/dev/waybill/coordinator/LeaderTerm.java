package dev.waybill.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.planning.Planner;
import dev.waybill.coordinator.planning.RestoredPlans;
import dev.waybill.coordinator.run.LeaderCrashes;
import dev.waybill.coordinator.scheduler.Scheduler;
import dev.waybill.coordinator.scheduler.context.SchedulerEnvironment;
import dev.waybill.coordinator.state.AccessPolicy;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.QueryArchive;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.transport.Connection;
import dev.waybill.protocol.transport.ConnectionListener;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period of leadership: the thread that recovers the log and then runs the {@link Scheduler}.
 * Any failure of the log or the scheduler ends the term, and the next term recovers from the store.
 */
final class LeaderTerm implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);
  private static final int MAX_QUEUED_FRAMES = 1 << 16;
  private static final int MAX_EVENTS_PER_BATCH = 1024;

  /**
   * Each batch of events ends with a visit of every running query, so batches become rarer as
   * queries are added (journal/cluster-overheads.md).
   */
  private static final Duration BATCH_INTERVAL_PER_QUERY = Duration.ofNanos(50_000);

  /** A write of the log costs four store requests, and other queries use the workers meanwhile. */
  private static final Duration LOG_INTERVAL_PER_QUERY = Duration.ofMillis(1);

  private static final int MAX_PACING_QUERY_COUNT = 120;
  private static final Duration RESTORATION_TIMEOUT = Duration.ofSeconds(10);

  /** The directories in which only a leader writes, and repeats a write that fails. */
  private static final List<String> ARCHIVE_DIRECTORIES =
      List.of("queries", "runs", "run-ids", "audit");

  /** How a term ended. */
  enum Exit {
    NORMAL,
    /** Its process did not release the lease. */
    PROCESS_LOST,
    SCHEDULER_FAILED
  }

  /** The parts of a coordinator that outlive its terms. */
  record Resources(
      CoordinatorConfig config,
      ObjectStore store,
      String clusterId,
      StoreOrigin storeOrigin,
      Planner planner,
      Executor plannerPool,
      Executor storePool,
      Executor lookupPool,
      Executor catalogPool,
      TakeoverCheck takeoverCheck) {}

  private final BlockingQueue<Consumer<Scheduler>> events = new LinkedBlockingQueue<>();
  private final Semaphore framePermits = new Semaphore(MAX_QUEUED_FRAMES);
  private final Set<Runnable> endListeners = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isEnded = new AtomicBoolean();
  private final Thread schedulerThread;
  private volatile @Nullable FencedLog servingLog;
  private volatile @Nullable AccessPolicy accessPolicy;
  private volatile Exit unrecordedExit = Exit.NORMAL;
  private volatile boolean isStoreFull;
  private volatile @Nullable String conflictingHost;
  private volatile boolean isStoreUnconfirmed;

  private LeaderTerm(Resources resources, BooleanSupplier hasStandby) {
    schedulerThread =
        Thread.ofPlatform()
            .name("scheduler")
            .stackSize(ThreadPools.PLAN_STACK_BYTES)
            .daemon()
            .unstarted(() -> runTerm(resources, hasStandby));
  }

  static LeaderTerm start(Resources resources, BooleanSupplier hasStandby, Exit previousExit) {
    var term = new LeaderTerm(resources, hasStandby);
    term.unrecordedExit = previousExit;
    term.schedulerThread.start();
    return term;
  }

  boolean isEnded() {
    return isEnded.get();
  }

  /** Returns the exit of this term, or an earlier one that is not yet in the log. */
  Exit getUnrecordedExit() {
    return unrecordedExit;
  }

  /** Returns whether this term ended because the store had no space for the log. */
  boolean isStoreFull() {
    return isStoreFull;
  }

  /** See {@link Scheduler#findConflictingHost}. */
  @Nullable String findConflictingHost() {
    return conflictingHost;
  }

  /** Returns whether the recovered store has never had a worker, or a worker has an older one. */
  boolean isStoreUnconfirmed() {
    return isStoreUnconfirmed;
  }

  /** Returns whether recovery is complete and the term has not ended. */
  boolean isServing() {
    return servingLog != null && !isEnded();
  }

  /** Returns the live users and pools. It waits for the recovery of the log. */
  AccessPolicy getAccessPolicy() {
    if (accessPolicy == null) {
      var _ = BackgroundReads.awaitResult(callScheduler(CompletableFuture::completedFuture));
    }
    return Objects.requireNonNull(accessPolicy);
  }

  /** Throws NOT_LEADER if the store shows a later leader. */
  void verifyLeadership() {
    FencedLog log = servingLog;
    if (log != null) {
      log.verifyLeadership();
    }
  }

  /** Stops the scheduler and fails the pending calls with NOT_LEADER. */
  void endTerm(String reason) {
    if (isEnded.compareAndSet(false, true)) {
      LOGGER.info("Leadership ends: {}", reason);
      events.add(_ -> {});
      framePermits.release(MAX_QUEUED_FRAMES);
      endListeners.forEach(Runnable::run);
    }
  }

  /** Waits until the scheduler of this ended term has stopped and closed its log. */
  void awaitTermination() {
    Uninterruptibles.joinUninterruptibly(schedulerThread, ThreadPools.STOP_TIMEOUT);
  }

  boolean isTerminated() {
    return !schedulerThread.isAlive();
  }

  /** Runs {@code request} on the scheduler's thread. The caller may cancel the result. */
  <T> CompletableFuture<T> callScheduler(Function<Scheduler, CompletableFuture<T>> request) {
    var result = new CompletableFuture<T>();
    Runnable failCall =
        () ->
            result.completeExceptionally(
                new WaybillException(
                    ErrorCode.NOT_LEADER, "This coordinator is no longer the leader"));
    endListeners.add(failCall);
    var _ = result.whenComplete((_, _) -> endListeners.remove(failCall));
    if (isEnded()) {
      failCall.run();
    }
    addEvent(scheduler -> {
      try {
        // Unlike whenComplete, a dependent of either future is unlinked if the caller cancels.
        var _ =
            request
                .apply(scheduler)
                .acceptEither(result, result::complete)
                .exceptionally(failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
      } catch (WaybillException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  @Override
  public void onConnected(Connection connection) {
    addEvent(scheduler -> scheduler.onConnected(connection));
  }

  /** Blocks the I/O thread while the scheduler is behind, which stops reads from all workers. */
  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (!isEnded()) {
      framePermits.acquireUninterruptibly();
      addEvent(scheduler -> {
        framePermits.release();
        scheduler.onFrame(connection, frame);
      });
    }
  }

  @Override
  public void onClosed(Connection connection) {
    addEvent(scheduler -> scheduler.onClosed(connection));
  }

  private void addEvent(Consumer<Scheduler> event) {
    if (!isEnded()) {
      events.add(event);
    }
  }

  private void runTerm(Resources resources, BooleanSupplier hasStandby) {
    try {
      FencedLog.Recovery recovery = FencedLog.recoverLog(resources.store());
      FencedLog fencedLog = recovery.log();
      DurableState state = DurableState.replayLog(recovery);
      if (!resources.takeoverCheck().tryTakeOver(state.hasUnfinishedStatements())) {
        return;
      }
      accessPolicy = state.getAccessPolicy();
      if (unrecordedExit != Exit.NORMAL) {
        LeaderCrashes.recordCrash(
            fencedLog, state, resources.store(), unrecordedExit == Exit.SCHEDULER_FAILED);
        unrecordedExit = Exit.NORMAL;
      }
      deleteUnfinishedWrites(resources);
      // Libraries stop their threads in shutdown hooks, which must fail no statement.
      Executor eventLoop =
          action -> {
            if (!isJvmShuttingDown()) {
              addEvent(_ -> action.run());
            }
          };
      try (var log = new AsyncRecordLog(fencedLog, eventLoop, this::handleLogFailure)) {
        var environment =
            new SchedulerEnvironment(
                fencedLog.getEpoch(),
                resources.config().buildId(),
                resources.clusterId(),
                fencedLog.getStoreToken(),
                resources.storeOrigin(),
                Runtime.getRuntime().maxMemory() / 2,
                InstantSource.system(),
                log,
                resources.store(),
                new QueryArchive(resources.store()),
                resources.planner(),
                eventLoop,
                resources.plannerPool(),
                resources.storePool(),
                resources.lookupPool(),
                resources.catalogPool(),
                () -> resignToStandby(hasStandby));
        var scheduler =
            new Scheduler(
                resources.config().schedulerOptions(),
                environment,
                state,
                restorePlans(resources, state));
        LOGGER.info(
            "Leading epoch {} with {} unfinished queries",
            fencedLog.getEpoch(),
            state.getUnfinishedQueries().size());
        scheduler.recordElection(resources.config().clientUrl());
        servingLog = fencedLog;
        runEventLoop(scheduler, log, state);
      } catch (RuntimeException | Error e) {
        unrecordedExit = Exit.SCHEDULER_FAILED;
        throw e;
      }
    } catch (WaybillException e) {
      isStoreFull = e.getCode() == ErrorCode.DISK_FULL;
      LOGGER.error(
          "Leadership failed: {}{}",
          e.getMessage(),
          e.getCode() == ErrorCode.CORRUPT_FILE ? ". See 'waybill repair --help'" : "");
    } catch (InterruptedException | RuntimeException | Error e) {
      LOGGER.error("The scheduler failed", e);
    } finally {
      endTerm("the scheduler stopped");
      events.clear();
    }
  }

  private static boolean isJvmShuttingDown() {
    try {
      // The current thread is no hook, so this call only tests the state of the JVM.
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException _) {
      return true;
    }
  }

  private void handleLogFailure(WaybillException error) {
    isStoreFull = error.getCode() == ErrorCode.DISK_FULL;
    endTerm(error.getMessage());
  }

  /** Deletes the temporary files that a power loss left in a directory store. */
  private static void deleteUnfinishedWrites(Resources resources) {
    ObjectStore store = resources.store();
    if (ObjectStores.isRemote(store.getUri())) {
      return;
    }
    store.deleteUnfinishedWrites("log");
    resources
        .storePool()
        .execute(() -> {
          try {
            ARCHIVE_DIRECTORIES.forEach(store::deleteUnfinishedWrites);
          } catch (WaybillException e) {
            LOGGER.warn("Deleting temporary files failed: {}", e.getMessage());
          }
        });
  }

  /** Each plan has its own thread, so that an unreachable table delays no other plan. */
  private static RestoredPlans restorePlans(Resources resources, DurableState state) {
    return RestoredPlans.restorePlans(
        state,
        resources.planner(),
        resources.config().buildId(),
        Thread.ofPlatform()
                .stackSize(ThreadPools.PLAN_STACK_BYTES)
                .name("plan-restorer")
                .stackSize(CoordinatorServer.PLANNER_STACK_BYTES)
                .daemon()
            ::start,
        RESTORATION_TIMEOUT);
  }

  private boolean resignToStandby(BooleanSupplier hasStandby) {
    if (hasStandby.getAsBoolean()) {
      endTerm("most workers are unreachable and a standby exists");
    }
    return isEnded();
  }

  private void runEventLoop(Scheduler scheduler, AsyncRecordLog log, DurableState state)
      throws InterruptedException {
    long tickNanos = TimeUnit.MILLISECONDS.toNanos(Scheduler.TICK_MILLIS);
    long nextTickNanos = System.nanoTime() + tickNanos;
    long batchStartNanos = System.nanoTime();
    while (!isEnded()) {
      conflictingHost = scheduler.findConflictingHost().orElse(null);
      isStoreUnconfirmed = conflictingHost != null || !scheduler.hasAcceptedWorker();
      scheduler.finishEvents();
      int otherQueryCount =
          Math.clamp(scheduler.getRunningQueryCount() - 1L, 0, MAX_PACING_QUERY_COUNT);
      log.setMinWriteInterval(LOG_INTERVAL_PER_QUERY.multipliedBy(otherQueryCount));
      LockSupport.parkNanos(
          batchStartNanos
              + BATCH_INTERVAL_PER_QUERY.toNanos() * otherQueryCount
              - System.nanoTime());
      Consumer<Scheduler> event =
          events.poll(nextTickNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      batchStartNanos = System.nanoTime();
      for (int eventCount = 1; event != null; eventCount++) {
        event.accept(scheduler);
        event = eventCount < MAX_EVENTS_PER_BATCH ? events.poll() : null;
      }
      if (System.nanoTime() - nextTickNanos >= 0) {
        scheduler.onTick();
        // A lost snapshot makes another one due without an append.
        if (log.isSnapshotDue()) {
          log.requestSnapshot(state.createSnapshot()::toByteArray);
        }
        nextTickNanos = System.nanoTime() + tickNanos;
      }
    }
  }
}
