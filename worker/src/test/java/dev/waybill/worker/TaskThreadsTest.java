package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.thread.BlockingListener;
import dev.waybill.common.thread.TaskState;
import dev.waybill.metadata.StageId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskThreadsTest {
  private final TaskThreads threads = new TaskThreads(1, () -> true);
  private final BlockingQueue<String> startedTasks = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @Test
  void runsOnlyOtherQueriesBesideLongTask() throws InterruptedException {
    threads.submitTasks("long", List.of(_ -> release.join(), createTask("long")));
    threads.submitTasks("short", List.of(createTask("first"), createTask("second")));

    assertThat(startedTasks.take()).isEqualTo("first");
    assertThat(startedTasks.take()).isEqualTo("second");
    assertThat(startedTasks).isEmpty();

    release.complete(null);
    assertThat(startedTasks.take()).isEqualTo("long");
    assertThat(threads.awaitShutdown(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void startsOneTaskInPlaceOfAWaitingOne() throws InterruptedException {
    TaskThreads.Task waitingTask =
        hasSlot -> {
          try (var _ = BlockingListener.startWaitFor(release, TaskState.NETWORK)) {
            startedTasks.add("hasSlot=" + hasSlot);
            release.join();
          }
        };

    threads.submitTasks("query", List.of(waitingTask, waitingTask, createTask("third")));

    assertThat(List.of(startedTasks.take(), startedTasks.take()))
        .containsOnly("hasSlot=true", "hasSlot=false");
    assertThat(startedTasks).isEmpty();
    release.complete(null);
    assertThat(startedTasks.take()).isEqualTo("third");
  }

  @Test
  void startsOtherStagesPastThoseThatWaitForALostSource() throws InterruptedException {
    threads.submitTasks(
        "query",
        List.of(
            createReader(1),
            createReader(1),
            createReader(2),
            createReader(2),
            createTask("repair")));

    assertThat(List.of(startedTasks.take(), startedTasks.take(), startedTasks.take()))
        .containsExactly("reader 1", "reader 2", "repair");
    assertThat(threads.isQueueBlockedDuringWait()).isFalse();
    assertThat(startedTasks).isEmpty();
    release.complete(null);
    assertThat(List.of(startedTasks.take(), startedTasks.take()))
        .containsOnly("reader 1", "reader 2");
  }

  @Test
  void reportsABlockedQueueWhenEveryThreadWaitsForALostSource() throws InterruptedException {
    for (int stageIndex = 1; stageIndex <= 4; stageIndex++) {
      threads.submitTasks("query", List.of(createReader(stageIndex)));
      assertThat(startedTasks.take()).isEqualTo("reader " + stageIndex);
    }
    assertThat(threads.isQueueBlockedDuringWait()).isFalse();

    threads.submitTasks("query", List.of(createTask("repair")));

    assertThat(threads.isQueueBlockedDuringWait()).isTrue();
    release.complete(null);
    assertThat(startedTasks.take()).isEqualTo("repair");
  }

  @Test
  void replacesAWaitingTaskWithOneThatReadsBuckets() throws InterruptedException {
    var submitted = new CompletableFuture<Void>();
    TaskThreads.Task waitingTask =
        _ -> {
          submitted.join();
          try (var _ = BlockingListener.startWaitFor(release, TaskState.NETWORK)) {
            release.join();
          }
        };
    threads.submitTasks("query", List.of(waitingTask, createTask("scan")));
    threads.submitBucketTasks("query", List.of(createTask("bucket")));
    submitted.complete(null);

    assertThat(List.of(startedTasks.take(), startedTasks.take())).containsExactly("bucket", "scan");
    release.complete(null);
  }

  @Test
  void givesEveryFourthTurnToATaskThatReadsBuckets() throws InterruptedException {
    threads.submitTasks("query", List.of(_ -> release.join()));
    threads.submitBucketTasks("query", Collections.nCopies(3, createTask("b")));
    threads.submitTasks("query", Collections.nCopies(5, createTask("s")));
    release.complete(null);

    var order = new StringBuilder();
    while (order.length() < 8) {
      order.append(startedTasks.take());
    }
    assertThat(order).hasToString("sssbssbb");
  }

  @Test
  void preemptsTheLatestTaskWhenLongTasksHoldEveryThread() throws InterruptedException {
    for (String queryId : List.of("a", "b", "c", "d")) {
      var preemption = new CompletableFuture<Void>();
      var task =
          new TaskThreads.Task() {
            @Override
            public void run(boolean hasSlot) {
              startedTasks.add(queryId);
              CompletableFuture.anyOf(release, preemption).join();
            }

            @Override
            public void preempt() {
              startedTasks.add("preempted " + queryId);
              preemption.complete(null);
            }
          };
      threads.submitTasks(queryId, List.of(task));
      assertThat(startedTasks.take()).isEqualTo(queryId);
    }

    threads.submitTasks("short", List.of(createTask("short")));

    assertThat(List.of(startedTasks.take(), startedTasks.take()))
        .containsExactly("preempted d", "short");
    release.complete(null);
  }

  /** Returns a task that waits for a lost source until {@link #release} completes. */
  private TaskThreads.Task createReader(long stageIndex) {
    return new TaskThreads.Task() {
      @Override
      public void run(boolean hasSlot) {
        startedTasks.add("reader " + stageIndex);
        try (var _ = BlockingListener.startWaitFor(release, TaskState.NETWORK)) {
          release.join();
        }
      }

      @Override
      public StageId findStageId() {
        return new StageId(stageIndex);
      }

      @Override
      public boolean awaitsLostSource() {
        return !release.isDone();
      }
    };
  }

  private TaskThreads.Task createTask(String name) {
    return _ -> startedTasks.add(name);
  }
}
