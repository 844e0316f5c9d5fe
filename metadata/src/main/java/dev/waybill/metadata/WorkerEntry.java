package dev.waybill.metadata;

import java.util.UUID;

/**
 * The directory entry of one worker incarnation.
 *
 * @param workerId never reused. It is positive, except in the result of {@link #toStoreHolder}
 */
public record WorkerEntry(
    int workerId, UUID incarnation, String host, int shufflePort, int slotCount) {
  public WorkerEntry {
    if (workerId == 0 || (workerId < 0 && !host.isEmpty())) {
      throw new IllegalArgumentException("workerId must be positive: " + workerId);
    }
    // The JVM's string table holds weak references, so it does not grow under worker churn.
    host = host.intern();
  }

  /** Returns the entry by which a location table names what this incarnation has uploaded. */
  public WorkerEntry toStoreHolder() {
    return new WorkerEntry(-workerId, incarnation, "", 0, 0);
  }

  /** Returns whether readers find this entry's outputs in the store instead of on their writer. */
  public boolean isStoreHolder() {
    return workerId < 0;
  }
}
