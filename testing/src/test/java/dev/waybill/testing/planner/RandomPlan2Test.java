package dev.waybill.testing.planner;

import dev.waybill.testing.TestShard;

/** One part of {@link RandomPlanSuite}, which runs in parallel with the others. */
class RandomPlan2Test extends RandomPlanSuite {
  RandomPlan2Test() {
    super(new TestShard(1, 3));
  }
}
