package dev.waybill.coordinator.simulation;

import org.junit.jupiter.api.Test;

/**
 * Runs the seeds of {@link SimulationTest} with plans that join buckets to a shuffle, or depend on
 * the caches.
 */
class JoinedBucketSimulationTest {
  @Test
  void preservesInvariants() {
    SimulationTest.verifyInvariants(RandomFaults.Sharing.JOINED_BUCKETS);
  }
}
