package dev.waybill.testing.sql;

import dev.waybill.testing.TestShard;

/** One part of {@link SqlFileSuite}, which runs in parallel with the others. */
class SqlFile3Test extends SqlFileSuite {
  SqlFile3Test() {
    super(new TestShard(2, 3));
  }
}
