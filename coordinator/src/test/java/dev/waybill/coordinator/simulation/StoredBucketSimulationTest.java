package dev.waybill.coordinator.simulation;

import org.junit.jupiter.api.Test;

/** Runs the seeds of {@link SimulationTest} with buckets that the store holds, and may lose. */
class StoredBucketSimulationTest {
  @Test
  void preservesInvariants() {
    SimulationTest.verifyInvariants(RandomFaults.Sharing.STORED_BUCKETS);
  }
}
