package dev.waybill.testing;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.cli.support.LocalFiles;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A workload that is generated on first use and then shared by the tests of a build. */
public record TestData(Workload workload, double scale, long rowsPerFile) {
  public static final TestData NIGHTLY = new TestData(Workload.NIGHTLY, 0.05, 20_000);
  public static final TestData WIDE = new TestData(Workload.WIDE, 0.2, 10_000);
  public static final TestData TPCH = new TestData(Workload.TPCH, 0.05, 0);

  /** A query on the freight tables that does not finish within any test. */
  public static final String ENDLESS_QUERY =
      "SELECT count(*) FROM shipment_events a, shipment_events b WHERE sin(a.event_id * b.event_id) > 0.5";

  public Path getDataDirectory() {
    return prepareDirectory().resolve("data");
  }

  public Path getQueryDirectory() {
    return prepareDirectory().resolve("queries");
  }

  /** Asserts that {@code outputDirectory} holds DuckDB's answer to each query. */
  public void assertCorrectResults(Path outputDirectory) {
    try (var reference = new DuckDbReference(getDataDirectory(), 2)) {
      workload
          .loadQueries()
          .forEach((name, sql) ->
              reference.assertResult(sql, List.of(outputDirectory.resolve(name + ".parquet"))));
    }
  }

  private Path prepareDirectory() {
    Path directory =
        Path.of("target", "test-data", "%s-%s-%d".formatted(workload, scale, rowsPerFile))
            .toAbsolutePath();
    synchronized (TestData.class) {
      LocalFiles.runAction(
          "generate",
          directory,
          _ -> {
            Path lockFile =
                Files.createDirectories(directory.getParent())
                    .resolve(directory.getFileName() + ".lock");
            try (FileChannel channel =
                    FileChannel.open(
                        lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
              if (!Files.exists(directory)) {
                LocalFiles.writeAtomically(
                    directory,
                    temporaryDirectory -> {
                      workload.writeQueries(temporaryDirectory.resolve("queries"));
                      workload
                          .createGenerator(scale, 1, rowsPerFile)
                          .writeTables(temporaryDirectory.resolve("data"));
                    });
              }
            }
          });
    }
    return directory;
  }
}
