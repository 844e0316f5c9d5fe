package dev.waybill.execution;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.plan.stage.Stage;

/** Evaluates plan fragments. */
public final class TaskExecutor {
  private TaskExecutor() {}

  /** Evaluates one task of {@code stage} on the calling thread. */
  public static void executeStage(Stage stage, TaskContext context) {
    throw new WaybillException(ErrorCode.UNSUPPORTED_FEATURE, "Cannot execute stage " + stage.id());
  }
}
