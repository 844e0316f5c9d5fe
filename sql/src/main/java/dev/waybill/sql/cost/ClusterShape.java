package dev.waybill.sql.cost;

/**
 * The resources that the planner sizes shuffles and broadcasts for.
 *
 * @param slotCount the task slots of all workers together
 * @param workerMemoryBytes the memory that operators may reserve on the smallest worker
 * @param cacheBytes the disk space of all workers that buckets may use
 */
public record ClusterShape(
    int workerCount, int slotCount, long workerMemoryBytes, long cacheBytes, int hostCount) {
  /** Describes a cluster on one host, without caches. */
  public ClusterShape(int workerCount, int slotCount, long workerMemoryBytes) {
    this(workerCount, slotCount, workerMemoryBytes, 0, 1);
  }

  /** Treats a cluster without workers as one worker with one slot. */
  public ClusterShape {
    workerCount = Math.max(1, workerCount);
    slotCount = Math.max(1, slotCount);
    hostCount = Math.max(1, hostCount);
  }
}
