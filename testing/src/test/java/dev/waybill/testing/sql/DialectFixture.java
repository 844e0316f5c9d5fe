package dev.waybill.testing.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.Arguments;

/** Compares each query of the {@code dialect} resources with DuckDB. */
abstract class DialectFixture {
  static final List<Map<String, String>> SETTINGS =
      List.of(
          Map.of(),
          Map.of("join.broadcast", "false", "shuffle.partitions", "5"),
          Map.of("optimizer.simplification", "false"));

  static DuckDbReference reference;
  static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    reference = new DuckDbReference(1);
    readStatements("tables").forEach(reference.getDatabase()::execute);
    ReferenceTables.writeTables(reference.getDatabase(), directory.resolve("data"));
    cluster = new EmbeddedCluster(directory.resolve("cluster"), directory.resolve("data"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    reference.close();
  }

  static Stream<Arguments> readQueries(String... topics) {
    return Stream.of(topics)
        .flatMap(topic -> readStatements(topic).stream().map(sql -> arguments(topic, sql)));
  }

  static void assertEqualsDuckDb(String topic, String sql) {
    for (Map<String, String> settings : SETTINGS) {
      assertThatCode(() -> cluster.assertEqualsReference(reference, sql, settings))
          .as("%s with %s: %s", topic, settings, sql)
          .doesNotThrowAnyException();
    }
  }

  static List<String> readStatements(String name) {
    try (InputStream input =
        DialectFixture.class.getResourceAsStream("/dialect/" + name + ".sql")) {
      return SqlFrontend.splitStatements(new String(input.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
