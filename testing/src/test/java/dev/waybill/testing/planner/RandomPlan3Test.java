package dev.waybill.testing.planner;

import dev.waybill.testing.TestShard;

/** One part of {@link RandomPlanSuite}, which runs in parallel with the others. */
class RandomPlan3Test extends RandomPlanSuite {
  RandomPlan3Test() {
    super(new TestShard(2, 3));
  }
}
