package dev.waybill.sql.rewrite;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.Cancellation;
import java.util.function.Supplier;

/**
 * Bounds the work of planning one query, so that no query can exhaust the coordinator. It counts
 * steps instead of time, which makes the outcome independent of the coordinator's load.
 */
public final class PlanningBudget {
  private static final long MAX_STEP_COUNT = 20_000_000;
  private static final ScopedValue<PlanningBudget> CURRENT = ScopedValue.newInstance();

  private long stepCount;

  private PlanningBudget() {}

  /**
   * Runs {@code planner} with a new budget. Exceeding it or the stack is a LIMIT_EXCEEDED error.
   */
  public static <T> T runWithBudget(Supplier<T> planner) {
    try {
      return ScopedValue.where(CURRENT, new PlanningBudget()).call(planner::get);
    } catch (StackOverflowError e) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED, "The query is nested too deeply to plan", e);
    }
  }

  /**
   * Charges the work of rewriting {@code nodeCount} nodes to the current budget, if there is one.
   */
  public static void chargeSteps(int nodeCount) {
    Cancellation.checkCurrent();
    if (!CURRENT.isBound()) {
      return;
    }
    PlanningBudget budget = CURRENT.get();
    budget.stepCount += nodeCount;
    if (budget.stepCount > MAX_STEP_COUNT) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "Planning the query exceeds the limit of %d steps; divide it with CREATE TABLE AS"
              .formatted(MAX_STEP_COUNT));
    }
  }
}
