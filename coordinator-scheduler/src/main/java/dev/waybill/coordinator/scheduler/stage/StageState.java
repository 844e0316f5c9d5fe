package dev.waybill.coordinator.scheduler.stage;

/**
 * The lifecycle of a {@link StageExecution}. In the first three states its query needs the stage.
 *
 * <pre>
 * RUNNING   -> SEALING    every task has an output, and the totals are unknown
 * RUNNING   -> AVAILABLE  every task has an output again, or the stage writes a result
 * SEALING   -> AVAILABLE  the workers have reported the totals
 * SEALING, AVAILABLE -> RUNNING    an output is lost
 * RUNNING, SEALING, AVAILABLE -> SUSPENDED    the query does not need the stage
 * SUSPENDED -> RUNNING, SEALING, AVAILABLE    the query needs it
 * SUSPENDED -> REMOVED    no query or stage refers to it, and it has no outputs
 * </pre>
 */
public enum StageState {
  /** Some task lacks an output. Tasks are launched while no input lacks one. */
  RUNNING,
  /** The location table is published, and the partition totals are being collected. */
  SEALING,
  /** The outputs are complete, and stages that read them can start. */
  AVAILABLE,
  /** No task runs. {@code OutputRetention} decides how long the outputs stay. The initial state. */
  SUSPENDED,
  /** The scheduler and the workers hold nothing of the stage. The terminal state. */
  REMOVED;

  public boolean isNeeded() {
    return this != SUSPENDED && this != REMOVED;
  }
}
