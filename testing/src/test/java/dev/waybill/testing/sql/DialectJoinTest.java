package dev.waybill.testing.sql;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries over several tables. */
class DialectJoinTest extends DialectFixture {
  static Stream<Arguments> listQueries() {
    return readQueries("joins", "set_operations", "subqueries");
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void equalsDuckDb(String topic, String sql) {
    assertEqualsDuckDb(topic, sql);
  }
}
