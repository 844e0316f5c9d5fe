package dev.waybill.coordinator;

import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.log.GroupCommitLog;
import dev.waybill.coordinator.scheduler.context.RecordLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the scheduler to the log's writer thread. */
final class AsyncRecordLog implements RecordLog, AutoCloseable {
  static final Duration STORE_TIMEOUT = Duration.ofSeconds(60);

  private final GroupCommitLog log;
  private final Executor eventLoop;
  private final Consumer<WaybillException> failureListener;

  /** The callbacks of the queued records. Only the scheduler's thread uses them. */
  private final Deque<Runnable> callbacks = new ArrayDeque<>();

  AsyncRecordLog(
      FencedLog fencedLog, Executor eventLoop, Consumer<WaybillException> failureListener) {
    log = new GroupCommitLog(fencedLog, STORE_TIMEOUT);
    this.eventLoop = eventLoop;
    this.failureListener = failureListener;
  }

  @Override
  public void appendRecord(byte[] record, Runnable onDurable) {
    callbacks.addLast(onDurable);
    // Records become durable in order, so any n notifications imply that the first n are durable.
    var _ =
        log.appendRecord(record)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                eventLoop.execute(() -> callbacks.removeFirst().run());
              }
              reportFailure(failure);
            });
  }

  @Override
  public void appendRecordLazily(byte[] record) {
    var _ = log.appendRecordLazily(record).whenComplete((_, failure) -> reportFailure(failure));
  }

  void setMinWriteInterval(Duration interval) {
    log.setMinWriteInterval(interval);
  }

  private void reportFailure(@Nullable Throwable failure) {
    if (failure != null) {
      failureListener.accept(WaybillException.from(failure));
    }
  }

  @Override
  public boolean isSnapshotDue() {
    return log.isSnapshotDue();
  }

  @Override
  public void requestSnapshot(Supplier<byte[]> state) {
    log.requestSnapshot(state);
  }

  @Override
  public void close() {
    log.close();
  }
}
