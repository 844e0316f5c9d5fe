package dev.waybill.worker;

import com.google.common.collect.Iterables;
import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.metadata.StageId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares a worker's slots between queries. Thread-safe.
 *
 * <p>The tasks of one query start in the order of submission, and queries take turns at a free
 * slot. A task keeps its thread until it ends. So when long tasks hold every slot, each query that
 * runs nothing gets one additional thread, and the operating system divides the cores by time. When
 * long tasks hold those threads too, the task that started last is preempted.
 *
 * <p>The queue of tasks that read buckets is long, so other tasks get most turns while both wait.
 *
 * <p>While a task waits for its input, another one starts on an additional thread, if memory
 * permits. While a task waits for a lost source, no further task of its stage starts, and those
 * that run leave their share of the additional threads to other stages.
 */
final class TaskThreads {

  private static final long LONG_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CHECK_INTERVAL_MILLIS = 50;
  private static final int MIN_ADDITIONAL_THREAD_COUNT = 3;

  /** Of this many turns, one is reserved for a task that reads buckets. */
  private static final int TURNS_PER_BUCKET_TASK = 4;

  @FunctionalInterface
  interface Task {
    /** {@code hasSlot} is false on an additional thread, for which little memory is set aside. */
    void run(boolean hasSlot);

    /** Makes the running task end soon. Must not block. */
    default void preempt() {}

    /** The tasks of one stage read the same sources. */
    default @Nullable StageId findStageId() {
      return null;
    }

    /** Returns whether the running task waits for the replacement of a lost source. */
    default boolean awaitsLostSource() {
      return false;
    }
  }

  private record RunningTask(String queryId, Task task, boolean hasSlot, long startNanos) {}

  private final int slotCount;
  private final BooleanSupplier hasSpareMemory;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          TaskPriority.wrapFactory(
              Thread.ofPlatform()
                  .name("task-", 0)
                  .daemon()
                  .stackSize(ThreadPools.PLAN_STACK_BYTES)
                  .factory()));

  /** The non-empty queues, in the order of their turns. */
  private final Map<String, Deque<Task>> queuesByQueryId = new LinkedHashMap<>();

  /** The same for tasks that read buckets. */
  private final Map<String, Deque<Task>> bucketQueuesByQueryId = new LinkedHashMap<>();

  /** In the order of their start. */
  private final List<RunningTask> runningTasks = new ArrayList<>();

  private final PreemptionPolicy preemption = new PreemptionPolicy(System::nanoTime);

  /** The task that was preempted and has not yet ended. */
  private @Nullable RunningTask preemptedTask;

  /** The query that receives the thread of the task that was preempted last. */
  private @Nullable String preemptingQueryId;

  private int waitingCount;
  private long turnCount;
  private boolean isCheckScheduled;

  TaskThreads(int slotCount, BooleanSupplier hasSpareMemory) {
    this.hasSpareMemory = hasSpareMemory;
    this.slotCount = slotCount;
  }

  void submitTasks(String queryId, List<Task> tasks) {
    enqueueTasks(queuesByQueryId, queryId, tasks);
  }

  void submitBucketTasks(String queryId, List<Task> tasks) {
    enqueueTasks(bucketQueuesByQueryId, queryId, tasks);
  }

  private synchronized void enqueueTasks(
      Map<String, Deque<Task>> queues, String queryId, List<Task> tasks) {
    if (!tasks.isEmpty()) {
      queues.computeIfAbsent(queryId, _ -> new ArrayDeque<>()).addAll(tasks);
      startThreads();
    }
  }

  /** Starts no further thread, and returns whether all tasks have ended within {@code timeout}. */
  boolean awaitShutdown(Duration timeout) throws InterruptedException {
    synchronized (this) {
      threads.shutdown();
    }
    return threads.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns whether fewer tasks than slots are running and not waiting for input. */
  synchronized boolean hasIdleSlot() {
    return runningTasks.size() - waitingCount < slotCount;
  }

  /**
   * Returns whether a slot is idle once the calling task waits for a lost source, although a queued
   * task could use it.
   */
  synchronized boolean isQueueBlockedDuringWait() {
    Predicate<Task> isStartable = createStallFilter().negate();
    return runningTasks.size() - waitingCount <= slotCount
        && Stream.concat(queuesByQueryId.values().stream(), bucketQueuesByQueryId.values().stream())
            .flatMap(Deque::stream)
            .anyMatch(isStartable);
  }

  /** Selects the tasks of the stages in which a running task waits for a lost source. */
  private Predicate<Task> createStallFilter() {
    Set<@Nullable StageId> stageIds = new HashSet<>();
    for (RunningTask running : runningTasks) {
      if (running.task().awaitsLostSource()) {
        stageIds.add(running.task().findStageId());
      }
    }
    return task -> stageIds.contains(task.findStageId());
  }

  private synchronized void startThreads() {
    while (!threads.isShutdown()) {
      RunningTask task = takeNextTask();
      if (task == null) {
        scheduleCheck();
        return;
      }
      threads.execute(() -> runTasks(task));
    }
  }

  private synchronized BlockingListener.Wait startWait() {
    waitingCount++;
    startThreads();
    return this::endWait;
  }

  private synchronized void endWait() {
    waitingCount--;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && streamIdleQueries().findAny().isPresent()) {
      isCheckScheduled = true;
      CompletableFuture.delayedExecutor(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::checkQueues);
    }
  }

  private synchronized void checkQueues() {
    isCheckScheduled = false;
    startThreads();
    if (preemptedTask == null && runningTasks.size() >= getMaxThreadCount()) {
      RunningTask latest = runningTasks.getLast();
      preemptingQueryId =
          preemption
              .selectQuery(streamIdleQueries(), System.nanoTime() - latest.startNanos())
              .orElse(null);
      if (preemptingQueryId != null) {
        preemptedTask = latest;
        latest.task().preempt();
      }
    }
  }

  /** Returns the queries that have a queued task and no running one. */
  private Stream<String> streamIdleQueries() {
    return Stream.concat(queuesByQueryId.keySet().stream(), bucketQueuesByQueryId.keySet().stream())
        .filter(this::isIdle);
  }

  private synchronized void endTask(RunningTask task) {
    runningTasks.remove(task);
    boolean wasPreempted = task.equals(preemptedTask);
    preemption.recordTask(task.queryId(), System.nanoTime() - task.startNanos(), wasPreempted);
    if (wasPreempted) {
      preemptedTask = null;
    }
  }

  private void runTasks(RunningTask firstTask) {
    for (RunningTask task = firstTask; task != null; task = takeNextTask()) {
      try {
        RunningTask current = task;
        ScopedValue.where(BlockingListener.CURRENT, this::startWait)
            .run(() -> current.task().run(current.hasSlot()));
      } finally {
        endTask(task);
      }
    }
  }

  private synchronized @Nullable RunningTask takeNextTask() {
    Predicate<Task> isStalled = createStallFilter();
    long stalledCount = runningTasks.stream().map(RunningTask::task).filter(isStalled).count();
    long replacedCount = Math.min(waitingCount, slotCount + stalledCount);
    boolean hasIdleCore =
        runningTasks.size() < slotCount
            || (runningTasks.size() < Math.min(getMaxThreadCount(), slotCount + replacedCount)
                && hasSpareMemory.getAsBoolean());
    if (!hasIdleCore && !allowsAdditionalThread()) {
      return null;
    }
    List<Map<String, Deque<Task>>> kinds = List.of(queuesByQueryId, bucketQueuesByQueryId);
    String preferredId = preemptingQueryId;
    preemptingQueryId = null;
    for (Map<String, Deque<Task>> queues : kinds) {
      if (preferredId != null && queues.containsKey(preferredId)) {
        return takeTask(queues, preferredId, queues.get(preferredId).getFirst());
      }
    }
    boolean isLastThread = runningTasks.size() + 1 == getMaxThreadCount();
    // A task that reads buckets rarely waits, so it keeps a core busy.
    boolean prefersBuckets = turnCount % TURNS_PER_BUCKET_TASK == 0 || waitingCount >= slotCount;
    for (Map<String, Deque<Task>> queues : prefersBuckets ? kinds.reversed() : kinds) {
      for (String queryId : queues.keySet()) {
        if (hasIdleCore
            || (isIdle(queryId) && (!isLastThread || preemption.allowsPreemption(queryId)))) {
          Task task = Iterables.find(queues.get(queryId), isStalled.negate()::test, null);
          if (task != null) {
            return takeTask(queues, queryId, task);
          }
        }
      }
    }
    return null;
  }

  private RunningTask takeTask(Map<String, Deque<Task>> queues, String queryId, Task task) {
    turnCount++;
    boolean hasSlot = runningTasks.stream().filter(RunningTask::hasSlot).count() < slotCount;
    Deque<Task> queue = Objects.requireNonNull(queues.remove(queryId));
    queue.remove(task);
    runningTasks.add(new RunningTask(queryId, task, hasSlot, System.nanoTime()));
    if (!queue.isEmpty()) {
      queues.put(queryId, queue);
    }
    scheduleCheck();
    return runningTasks.getLast();
  }

  private boolean isIdle(String queryId) {
    return runningTasks.stream().noneMatch(task -> task.queryId().equals(queryId));
  }

  private int getMaxThreadCount() {
    return slotCount + Math.max(MIN_ADDITIONAL_THREAD_COUNT, slotCount + 1);
  }

  private boolean allowsAdditionalThread() {
    return runningTasks.size() < getMaxThreadCount()
        && System.nanoTime() - runningTasks.get(slotCount - 1).startNanos() >= LONG_TASK_NANOS;
  }
}
