package dev.waybill.testing.planner;

import dev.waybill.testing.TestShard;

/** One part of {@link RandomPlanSuite}, which runs in parallel with the others. */
class RandomPlan1Test extends RandomPlanSuite {
  RandomPlan1Test() {
    super(new TestShard(0, 3));
  }
}
