package dev.waybill.testing.sql;

import dev.waybill.testing.TestShard;

/** One part of {@link SqlFileSuite}, which runs in parallel with the others. */
class SqlFile2Test extends SqlFileSuite {
  SqlFile2Test() {
    super(new TestShard(1, 3));
  }
}
