package dev.waybill.metadata;

import java.util.UUID;

/**
 * The directory entry of one worker incarnation.
 *
 * @param workerId positive and never reused
 */
public record WorkerEntry(
    int workerId, UUID incarnation, String host, int shufflePort, int slotCount) {
  public WorkerEntry {
    if (workerId <= 0) {
      throw new IllegalArgumentException("workerId must be positive: " + workerId);
    }
    // The JVM's string table holds weak references, so it does not grow under worker churn.
    host = host.intern();
  }
}
