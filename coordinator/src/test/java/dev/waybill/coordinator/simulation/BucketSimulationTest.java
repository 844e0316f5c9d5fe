package dev.waybill.coordinator.simulation;

import org.junit.jupiter.api.Test;

/** Runs the seeds of {@link SimulationTest} with shared buckets. */
class BucketSimulationTest {
  @Test
  void keepsInvariantsUnderRandomFaults() {
    SimulationTest.verifyInvariants(RandomFaults.Sharing.BUCKETS);
  }
}
