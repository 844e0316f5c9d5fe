package dev.waybill.plan.stage;

import dev.waybill.plan.estimate.TableEstimate;
import java.util.List;

/**
 * The stages of a query, each after its dependencies. The last stage writes the result. A stage's
 * id is not its index.
 *
 * @param tables the statistics of the scanned columns, for replanning
 * @param partitionCount the partition count of every hash shuffle that has keys
 */
public record QueryPlan(List<Stage> stages, List<TableEstimate> tables, int partitionCount) {
  /** Creates a plan in which no stage triggers replanning. */
  public QueryPlan(List<Stage> stages) {
    this(stages, List.of(), 1);
  }
}
