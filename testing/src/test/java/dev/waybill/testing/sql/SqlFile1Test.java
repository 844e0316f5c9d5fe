package dev.waybill.testing.sql;

import dev.waybill.testing.TestShard;

/** One part of {@link SqlFileSuite}, which runs in parallel with the others. */
class SqlFile1Test extends SqlFileSuite {
  SqlFile1Test() {
    super(new TestShard(0, 3));
  }
}
