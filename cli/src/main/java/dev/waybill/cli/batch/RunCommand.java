package dev.waybill.cli.batch;

import dev.waybill.cli.session.ClusterSession;
import dev.waybill.cli.session.ConnectionOptions;
import dev.waybill.cli.session.StatementOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.server.api.ApiJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code waybill run}. */
@Command(name = "run", description = "Runs a batch of SQL files and saves each result as Parquet.")
public final class RunCommand implements Callable<Integer> {
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(15);

  @Mixin ConnectionOptions connectionOptions = new ConnectionOptions();
  @Mixin StatementOptions statementOptions = new StatementOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "OUTPUT",
      description = "Directory for the results")
  Path outputPath = Path.of("");

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Queries in flight (default: ${DEFAULT-VALUE})")
  int concurrency = 16;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "Reuses the running and saved queries of an earlier run with this id")
  String runId = "";

  @Option(names = "--report", paramLabel = "FILE", description = "Writes a JSON report")
  @Nullable Path reportFile;

  @Parameters(arity = "1..*", paramLabel = "SQL_FILE_OR_DIRECTORY")
  List<Path> sqlPaths = new ArrayList<>();

  @Override
  public Integer call() {
    var graph = new StatementGraph(SqlFile.loadFiles(sqlPaths));
    statementOptions.validateSettings();
    OutputDirectory.checkNoOverlap(outputPath, statementOptions.getTableLocations());
    OutputDirectory.checkNoOverlap(outputPath, connectionOptions.getConfiguredDataRoots());
    var finished = new CountDownLatch(1);
    try (var output = new OutputDirectory(outputPath);
        ClusterSession session =
            connectionOptions.openSession(
                connectionOptions.isTemporary() && !runId.isEmpty()
                    ? output.prepareStore(runId)
                    : null)) {
      OutputDirectory.checkNoOverlap(outputPath, session.client().getClusterInfo().dataRoots());
      var runner =
          new BatchRunner(
              session.client(), this::createRequest, output, connectionOptions.isTemporary());
      Runtime.getRuntime().addShutdownHook(new Thread(() -> cancelAndWait(runner, finished)));
      BatchReport report = runner.runBatch(graph, concurrency);
      writeReport(report);
      if (!report.isSuccessful()) {
        return 1;
      }
      output.writeSuccessMarker();
      return 0;
    } finally {
      finished.countDown();
    }
  }

  private QueryRequest createRequest(SqlFile file) {
    return statementOptions.createRequest(
        file.name(), file.sql(), runId.isEmpty() ? "" : runId + "/" + file.name());
  }

  private void writeReport(BatchReport report) {
    if (reportFile != null) {
      LocalFiles.runAction(
          "write",
          reportFile,
          file -> {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.writeString(file, ApiJson.formatIndented(report) + "\n");
          });
    }
  }

  /** Runs on SIGINT and SIGTERM, and delays the exit until the cancellations are reported. */
  private static void cancelAndWait(BatchRunner runner, CountDownLatch finished) {
    runner.cancelBatch();
    try {
      if (!finished.await(CANCELLATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        System.err.println("Some queries may still be running; see 'waybill query list'");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
