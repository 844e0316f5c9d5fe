package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb.DuckDbException;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.WaybillException;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Compares many queries with DuckDB and collects the outcomes. */
final class DifferentialRun implements AutoCloseable {
  private static final int CONCURRENCY = 16;

  private final DuckDbReference reference = new DuckDbReference(1);
  private final EmbeddedCluster cluster;
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);

  private enum Outcome {
    EQUAL,
    WRONG_ANSWER,
    ERROR,
    /** DuckDB fails the query. */
    NO_REFERENCE
  }

  /** Starts a cluster over the tables that {@code setupStatements} create in DuckDB. */
  DifferentialRun(Path directory, List<String> setupStatements) {
    setupStatements.forEach(reference.getDatabase()::execute);
    ReferenceTables.writeTables(reference.getDatabase(), directory.resolve("data"));
    cluster = new EmbeddedCluster(directory.resolve("cluster"), directory.resolve("data"));
  }

  /** Runs several queries at a time, so that they share the writes of the coordinator log. */
  void compareQueries(Stream<String> queries, Map<String, String> settings) {
    queries
        .gather(Gatherers.mapConcurrent(CONCURRENCY, sql -> compareQuery(sql, settings)))
        .forEach(outcome -> counts.merge(outcome, 1, Integer::sum));
  }

  private Outcome compareQuery(String sql, Map<String, String> settings) {
    List<List<Object>> expectedRows;
    synchronized (reference) {
      try {
        expectedRows = reference.getDatabase().queryRows(sql);
      } catch (DuckDbException _) {
        return Outcome.NO_REFERENCE;
      }
    }
    try {
      List<Path> files = cluster.getResultFiles(cluster.runQuery(sql, settings));
      // The complete comparison costs more than the query, and equal text makes it unnecessary.
      if (!formatRows(sql, expectedRows).equals(formatRows(sql, ResultFiles.readRows(files)))) {
        synchronized (reference) {
          reference.assertResult(sql, files);
        }
      }
      return Outcome.EQUAL;
    } catch (WaybillException | AssertionError e) {
      failures.add(
          "%s with %s:%n%s".formatted(e.getMessage().replace(sql, "").strip(), settings, sql));
      return e instanceof WaybillException ? Outcome.ERROR : Outcome.WRONG_ANSWER;
    }
  }

  void assertAllEqual() {
    System.out.println(counts);
    assertThat(
            failures.stream()
                .sorted(Comparator.comparingInt(String::length))
                .limit(10)
                .collect(Collectors.joining("\n\n")))
        .as("shortest failing queries")
        .isEmpty();
    assertThat(counts.get(Outcome.EQUAL))
        .isGreaterThan(counts.getOrDefault(Outcome.NO_REFERENCE, 0));
  }

  private static List<String> formatRows(String sql, List<List<Object>> rows) {
    Stream<String> texts = rows.stream().map(List::toString);
    return (sql.contains("ORDER BY") ? texts : texts.sorted()).toList();
  }

  @Override
  public void close() {
    cluster.close();
    reference.close();
  }
}
