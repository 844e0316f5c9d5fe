package dev.waybill.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.function.aggregate.FunctionDescription;
import dev.waybill.function.window.WindowFunctions;
import dev.waybill.testing.differential.DifferentialSession.Outcome;
import dev.waybill.testing.differential.DifferentialSession.Verdict;
import dev.waybill.testing.differential.RegisteredAggregates.Modifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fails for a registered function that the generator cannot call, or whose calls DuckDB rejects.
 * {@link DifferentialFixture} would only skip such queries.
 */
class FunctionCoverageTest {
  private static final long SEED = Long.getLong("waybill.differential.seed", 0);
  private static final Map<String, String> SETTINGS =
      Map.of(QuerySettings.SINGLE_TASK_ROWS.key(), "0");
  private static final GeneratedRelation SMALL_INPUT =
      GeneratedTables.TABLES.getFirst().createReference("other", "t");
  private static final int CALLS_PER_QUERY = 10;
  private static DifferentialSession session;

  private final Choices choices = new Choices(SEED, Set.of());
  private final RegisteredAggregates aggregates =
      new RegisteredAggregates(new QueryGenerator(false), SMALL_INPUT);
  private final List<String> failures = new ArrayList<>();

  @BeforeAll
  static void openSession(@TempDir Path directory) {
    session = new DifferentialSession(directory, SEED);
  }

  @AfterAll
  static void closeSession() {
    session.close();
  }

  @AfterEach
  void assertNoFailures() {
    assertThat(failures).withFailMessage(() -> "\n" + String.join("\n", failures)).isEmpty();
  }

  @Test
  void coversEveryScalarFunction() {
    var scalars = new RegisteredScalars(new QueryGenerator(false), SMALL_INPUT.columns());
    checkCalls(
        "SELECT id, %s FROM other t",
        RegisteredScalars.FUNCTIONS.stream()
            .flatMap(
                function -> Stream.generate(() -> scalars.createCall(choices, function)).limit(2)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DISTINCT        | SELECT g, count(DISTINCT k), %s FROM large t GROUP BY g
          DISTINCT FILTER | SELECT g, count(DISTINCT k), avg(id), %s FROM medium t GROUP BY g
          FILTER          | SELECT o.id, %s FROM large t JOIN other o ON t.g = o.g GROUP BY o.id
          ORDER_BY        | SELECT g, GROUPING(g), %s FROM medium t GROUP BY ROLLUP (g)
          """)
  void coversEveryAggregate(String modifierNames, String query) {
    List<Modifier> modifiers =
        Arrays.stream(modifierNames.split(" ", -1)).map(Modifier::valueOf).toList();
    for (FunctionDescription function : RegisteredAggregates.FUNCTIONS) {
      // Another call in the query could prevent a rewrite.
      checkBatch(query, List.of(aggregates.createCall(choices, function, modifiers, "")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {" OVER (PARTITION BY g)", " OVER (ORDER BY id ROWS 7 PRECEDING)"})
  void coversEveryAggregateInWindow(String over) {
    checkCalls(
        "SELECT id, %s FROM other t",
        RegisteredAggregates.FUNCTIONS.stream()
            .map(function -> aggregates.createCall(choices, function, List.of(), over)));
  }

  @Test
  void coversEveryWindowFunction() {
    checkCalls(
        "SELECT id, %s FROM other t",
        WindowFunctions.listDescriptions().stream()
            .map(function ->
                aggregates.createWindowCall(choices, function) + " OVER (ORDER BY id)"));
  }

  private void checkCalls(String query, Stream<String> calls) {
    calls.gather(Gatherers.windowFixed(CALLS_PER_QUERY)).forEach(batch -> checkBatch(query, batch));
  }

  private void checkBatch(String query, List<String> calls) {
    String sql = query.formatted(Term.joinElements(calls));
    Outcome outcome = session.checkQuery(sql, SETTINGS);
    if (outcome.verdict() == Verdict.EQUAL) {
      return;
    }
    int previousCount = failures.size();
    if (calls.size() > 1) {
      calls.forEach(call -> checkBatch(query, List.of(call)));
    }
    if (failures.size() == previousCount) {
      failures.add(sql + ": " + outcome.toString().replace('\n', ' '));
    }
  }
}
