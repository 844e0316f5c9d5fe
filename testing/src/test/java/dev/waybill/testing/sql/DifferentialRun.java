package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb.DuckDbException;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.WaybillException;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares many queries with DuckDB and collects the outcomes. */
final class DifferentialRun implements AutoCloseable {
  private final DuckDbReference reference = new DuckDbReference(1);
  private final EmbeddedCluster cluster;
  private final List<String> wrongAnswers = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private int comparedCount;
  private int skippedCount;

  /** Starts a cluster over the tables that {@code setupStatements} create in DuckDB. */
  DifferentialRun(Path directory, List<String> setupStatements) {
    setupStatements.forEach(reference.getDatabase()::execute);
    ReferenceTables.writeTables(reference.getDatabase(), directory.resolve("data"));
    cluster = new EmbeddedCluster(directory.resolve("cluster"), directory.resolve("data"));
  }

  /** Skips a query for which DuckDB has no answer. */
  void compareQuery(String sql, Map<String, String> settings) {
    List<List<Object>> expectedRows;
    try {
      expectedRows = reference.getDatabase().queryRows(sql);
    } catch (DuckDbException _) {
      skippedCount++;
      return;
    }
    comparedCount++;
    try {
      List<Path> files = cluster.getResultFiles(cluster.runQuery(sql, settings));
      // The complete comparison costs more than the query, and equal text makes it unnecessary.
      if (!formatRows(sql, expectedRows).equals(formatRows(sql, ResultFiles.readRows(files)))) {
        reference
            .findDifference(sql, files)
            .ifPresent(difference ->
                wrongAnswers.add("%s with %s:%n%s".formatted(difference, settings, sql)));
      }
    } catch (WaybillException e) {
      errors.add("%s %s with %s:%n%s".formatted(e.getCode(), e.getMessage(), settings, sql));
    }
  }

  void assertAllEqual() {
    System.out.printf(
        "%d compared, %d wrong, %d errors, %d refused by DuckDB%n",
        comparedCount, wrongAnswers.size(), errors.size(), skippedCount);
    assertThat(
            Stream.concat(wrongAnswers.stream(), errors.stream())
                .sorted(Comparator.comparingInt(String::length))
                .limit(10)
                .collect(Collectors.joining("\n\n")))
        .as("shortest failing queries")
        .isEmpty();
    assertThat(comparedCount).isGreaterThan(skippedCount);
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
