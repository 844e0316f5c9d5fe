package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.collect.Iterables;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestShard;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each {@link SqlTestCase} of the files in the resource directory {@code sql}, under several
 * plans, and confirms its expected rows with DuckDB. {@code waybill.sql.files} is a glob that
 * selects files.
 */
abstract class SqlFileSuite {
  private static final List<Map<String, String>> SETTINGS =
      List.of(
          Map.of(),
          Map.of(
              "join.broadcast",
              "false",
              "shuffle.partitions",
              "3",
              QuerySettings.SINGLE_TASK_ROWS.key(),
              "0"),
          Map.of(
              QuerySettings.SIMPLIFICATION.key(),
              "false",
              QuerySettings.DISTINCT_SPLITTING.key(),
              "false",
              QuerySettings.WINDOW_SPLITTING.key(),
              "false"));

  private static DuckDbReference reference;
  private static EmbeddedCluster cluster;

  private final TestShard shard;

  SqlFileSuite(TestShard shard) {
    this.shard = shard;
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    reference = new DuckDbReference(1);
    cluster =
        new EmbeddedCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    reference.close();
  }

  @TestFactory
  List<DynamicTest> createCaseTests() throws IOException, URISyntaxException {
    List<DynamicTest> tests = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(
            Path.of(SqlFileSuite.class.getResource("/sql").toURI()),
            System.getProperty("waybill.sql.files", "*.sql"))) {
      for (Path file :
          Iterables.filter(
              files, file -> shard.containsCase(file.getFileName().toString().hashCode()))) {
        for (SqlTestCase testCase : SqlTestCase.readCases(file)) {
          String location = file.getFileName() + ":" + testCase.lineNumber();
          tests.add(
              dynamicTest(
                  location,
                  () -> {
                    try {
                      checkCase(testCase);
                    } catch (RuntimeException | AssertionError e) {
                      throw new AssertionError(location + ": " + e.getMessage(), e);
                    }
                  }));
        }
      }
    }
    assertThat(tests.isEmpty() && System.getProperty("waybill.sql.files") == null)
        .as("no case exists")
        .isFalse();
    return tests;
  }

  private static void checkCase(SqlTestCase testCase) {
    String sql = testCase.sql();
    if (testCase.isSetup()) {
      reference.getDatabase().execute(sql);
      cluster.runQuery(sql, Map.of());
    } else if (testCase.expectedError().isPresent()) {
      String[] codeAndMessage = testCase.expectedError().get().split(" ", 2);
      assertThatThrownBy(() -> cluster.runQuery(sql, Map.of()))
          .hasMessageContaining(codeAndMessage[1])
          .hasFieldOrPropertyWithValue("code", ErrorCode.valueOf(codeAndMessage[0]));
    } else {
      for (Map<String, String> settings : SETTINGS) {
        List<Path> files = cluster.getResultFiles(cluster.runQuery(sql, settings));
        assertThat(ResultFiles.readRows(files))
            .map(SqlFileSuite::formatRow)
            .as("with %s", settings)
            .isEqualTo(testCase.expectedRows());
        if (settings.isEmpty() && testCase.equalsDuckDb()) {
          reference.assertResult(sql, files);
        }
      }
    }
  }

  private static String formatRow(List<Object> row) {
    return row.stream()
        .map(value -> Objects.toString(value, "NULL"))
        .collect(Collectors.joining(" | "));
  }
}
