package dev.waybill.testing.sql;

import static java.util.stream.Collectors.joining;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random nested values survive a write, and DuckDB reads the same values from the files. */
class NestedWriteTest {
  private final Random random = new Random(Long.getLong("waybill.nested.seed", 1));

  private record ValueGenerator(String typeName, Supplier<String> valueSupplier) {}

  @Test
  void preservesRandomValues(@TempDir Path directory) throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 1, 2, 512L << 20);
        var reference = new DuckDbReference(1)) {
      for (int typeIndex = 0; typeIndex < 40; typeIndex++) {
        ValueGenerator generator = createGenerator(3);
        String sql =
            IntStream.range(0, 12)
                .mapToObj(id -> "(%d, %s)".formatted(id, generateNullableValue(generator)))
                .collect(joining(", ", "SELECT * FROM (VALUES ", ") t(id, v)"));
        cluster.runQuery("CREATE OR REPLACE TABLE copy AS " + sql, Map.of());

        cluster.assertEqualsReference(reference, sql, Map.of());
        reference.assertResult(
            sql, cluster.getResultFiles(cluster.runQuery("FROM copy", Map.of())));
      }
    }
  }

  private ValueGenerator createGenerator(int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      return random.nextBoolean()
          ? new ValueGenerator("INTEGER", () -> Integer.toString(random.nextInt(100)))
          : new ValueGenerator("VARCHAR", () -> "'%s'".formatted("x".repeat(random.nextInt(3))));
    }
    ValueGenerator first = createGenerator(depth - 1);
    ValueGenerator second = createGenerator(depth - 1);
    return switch (random.nextInt(3)) {
      case 0 ->
          new ValueGenerator(
              first.typeName() + "[]",
              () ->
                  Stream.generate(() -> generateNullableValue(first))
                      .limit(random.nextInt(3))
                      .collect(joining(", ", "[", "]")));
      case 1 ->
          new ValueGenerator(
              "STRUCT(a %s, b %s)".formatted(first.typeName(), second.typeName()),
              () ->
                  "{'a': %s, 'b': %s}"
                      .formatted(generateNullableValue(first), generateNullableValue(second)));
      default ->
          new ValueGenerator(
              "MAP(%s, %s)".formatted(first.typeName(), second.typeName()),
              () ->
                  random.nextInt(4) == 0
                      ? "map([], [])"
                      : "map([%s], [%s])"
                          .formatted(generateValue(first), generateNullableValue(second)));
    };
  }

  private String generateNullableValue(ValueGenerator generator) {
    return random.nextInt(5) == 0 ? "NULL::" + generator.typeName() : generateValue(generator);
  }

  private static String generateValue(ValueGenerator generator) {
    return generator.valueSupplier().get() + "::" + generator.typeName();
  }
}
