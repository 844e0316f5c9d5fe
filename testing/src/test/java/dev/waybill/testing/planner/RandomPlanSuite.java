package dev.waybill.testing.planner;

import dev.waybill.testing.TestShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** Compares random plans of random queries with DuckDB. */
abstract class RandomPlanSuite {
  private static final int FIRST_SEED = Integer.getInteger("waybill.planner.seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("waybill.planner.queries", 120);
  private static final int PLANS_PER_QUERY = 3;

  private static PlannerFixture fixture;

  private final TestShard shard;

  RandomPlanSuite(TestShard shard) {
    this.shard = shard;
  }

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.createTable(
        "facts", 40, "nullif(i * 7 % 13, 3) a, (i % 9)::INT b, nullif(i * i % 11, 4) c");
    fixture.createTable("items", 14, "i a, nullif(i % 5, 0)::INT b, i * 3 % 8 c");
    fixture.createTable("links", 20, "(i // 2)::INT a, nullif(i * 5 % 12, 1) b, i c");
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @TestFactory
  Stream<DynamicTest> returnsReferenceRowsUnderEveryPlan() {
    return createTests(false, sql -> fixture.assertPlansEqualReference(sql, PLANS_PER_QUERY));
  }

  @TestFactory
  Stream<DynamicTest> overflowsUnderEveryPlanOrNone() {
    return createTests(true, sql -> fixture.assertOutcomesAgree(sql, PLANS_PER_QUERY));
  }

  private Stream<DynamicTest> createTests(
      boolean generatesErrors, ThrowingConsumer<String> assertion) {
    List<String> tableNames = List.of("facts", "items", "links");
    return IntStream.range(
            FIRST_SEED, FIRST_SEED + (generatesErrors ? QUERY_COUNT / 2 : QUERY_COUNT))
        .filter(shard::containsCase)
        .mapToObj(seed ->
            DynamicTest.dynamicTest(
                "seed " + seed,
                () -> {
                  fixture.setUsesTrueTables(seed % 4 == 0);
                  assertion.accept(
                      new RelationalQueryGenerator(seed, tableNames, generatesErrors)
                          .generateQuery());
                }));
  }
}
