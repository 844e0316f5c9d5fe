package dev.waybill.sql.cost;

/**
 * The resources that the planner sizes shuffles and broadcasts for.
 *
 * @param slotCount the task slots of all workers together
 * @param workerMemoryBytes the memory that operators may reserve on the smallest worker
 */
public record ClusterShape(int workerCount, int slotCount, long workerMemoryBytes) {
  /** Treats a cluster without workers as one worker with one slot. */
  public ClusterShape {
    workerCount = Math.max(1, workerCount);
    slotCount = Math.max(1, slotCount);
  }
}
