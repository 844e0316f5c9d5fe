package dev.waybill.cli.batch;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.session.ClusterSession;
import dev.waybill.cli.session.ConnectionOptions;
import dev.waybill.cli.session.StatementOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code waybill run}. */
@Command(name = "run", description = "Runs a batch of SQL files and saves each result as Parquet.")
public final class RunCommand implements Callable<Integer> {
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(15);

  @Mixin ConnectionOptions connectionOptions = new ConnectionOptions();
  @Mixin StatementOptions statementOptions = new StatementOptions(connectionOptions);

  @Mixin OutputOptions outputOptions = new OutputOptions();

  @Option(
      names = "--detach",
      description = "Submits the run, prints its submission id and exits; see 'runs wait'")
  boolean isDetached;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      converter = Converters.PositiveInteger.class,
      description = "Queries in flight (default: ${DEFAULT-VALUE})")
  int concurrency = RunRequest.DEFAULT_CONCURRENCY;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "Reuses the running and saved queries of an earlier run with this id")
  String runId = "";

  @Option(
      names = "--keep-writes",
      description = "Accepts the run id's committed modifications although their inputs changed")
  boolean keepsWrites;

  @Option(
      names = "--rerun",
      paramLabel = "NAME",
      description =
          "Runs every statement of this file again, then its dependent queries and plain CREATEs. Repeatable")
  List<String> rerunNames = new ArrayList<>();

  @Option(
      names = "--skip-table-copies",
      description = "Does not copy written tables from a temporary cluster to OUTPUT")
  boolean skipsTableCopies;

  @Parameters(arity = "1..*", paramLabel = "SQL_FILE_OR_DIRECTORY")
  List<Path> sqlPaths = new ArrayList<>();

  private volatile boolean isCanceled;

  @Override
  public Integer call() {
    List<SqlFile> files = SqlFile.loadFiles(sqlPaths);
    RunRequest request =
        statementOptions
            .createRunRequest(files.stream().map(SqlFile::statement).toList(), runId, concurrency)
            .withRepetition(new RunRequest.Repetition(keepsWrites, rerunNames));
    String outputUri = outputOptions.outputUri;
    if (isDetached && connectionOptions.isTemporary()) {
      throw new UsageException(
          "--detach requires --cluster or --coordinator, because a temporary cluster ends with the command");
    }
    if (outputUri != null) {
      return runWithOutput(request, files, outputUri);
    }
    if (!isDetached) {
      throw new UsageException("Missing required option: '--output=OUTPUT'");
    }
    try (ClusterSession session = connectionOptions.openSession()) {
      return printSubmission(submitRun(session.client(), request));
    }
  }

  private int runWithOutput(RunRequest request, List<SqlFile> files, String outputUri) {
    checkOutputLocation(outputUri);
    var finished = new CountDownLatch(1);
    try (var output = new OutputDirectory(outputUri)) {
      try (ClusterSession session =
          connectionOptions.openSession(
              connectionOptions.isTemporary() && !runId.isEmpty()
                  ? output.getStoreUri(runId)
                  : null,
              output.getLockEpoch())) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cancelAndWait(finished)));
        return runBatch(session.client(), request, SqlFile.getPathsByName(files), output);
      } catch (WaybillException e) {
        if (!(e instanceof UsageException)) {
          output.deleteSuccessMarker();
        }
        throw e;
      }
    } finally {
      finished.countDown();
    }
  }

  /** Refuses an output directory that overlaps a source, before anything in it changes. */
  private void checkOutputLocation(String outputUri) {
    OutputDirectory.checkNoOverlap(outputUri, statementOptions.getTableLocations());
    OutputDirectory.checkNoOverlap(outputUri, connectionOptions.getConfiguredDataRoots());
    if (connectionOptions.isTemporary()) {
      return;
    }
    OutputDirectory.checkNoOverlap(
        outputUri,
        OutputDirectory.callCluster(
            outputUri,
            () -> {
              try (ClusterSession session = connectionOptions.openSession()) {
                return session.client().getClusterInfo().dataRoots();
              }
            }));
  }

  private int runBatch(
      WaybillClient client,
      RunRequest request,
      Map<String, Path> pathsByName,
      OutputDirectory output) {
    var progress = new ProgressDisplay(pathsByName, Duration.ZERO);
    RunInfo run = submitRun(client, request);
    var runner =
        new BatchRunner(
            client,
            run,
            output,
            progress,
            connectionOptions.isTemporary() && !skipsTableCopies,
            outputOptions.maxFileBytes);
    if (isDetached) {
      runner.prepareOutput(pathsByName);
      return printSubmission(run);
    }
    return runner.followRun(pathsByName, outputOptions.reportFile, () -> isCanceled);
  }

  private static RunInfo submitRun(WaybillClient client, RunRequest request) {
    RunId id = request.runId();
    if (id != null) {
      client.listRuns().stream()
          .filter(earlier -> !earlier.state().isTerminal() && id.equals(earlier.runId()))
          .forEach(earlier ->
              System.err.printf(
                  "An earlier submission of this run continues, and its writes go first. 'waybill runs cancel %s' ends it%n",
                  earlier.submissionId()));
    }
    return client.submitRun(request);
  }

  private int printSubmission(RunInfo run) {
    System.out.println(run.submissionId());
    if (outputOptions.outputUri != null || outputOptions.reportFile != null) {
      System.err.printf(
          "To save the results and the report, pass --output and --report to 'waybill runs wait %s'%n",
          run.submissionId());
    }
    return 0;
  }

  /** Runs on SIGINT and SIGTERM, and delays the exit until the cancellations are reported. */
  private void cancelAndWait(CountDownLatch finished) {
    isCanceled = true;
    try {
      if (!finished.await(CANCELLATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        System.err.println("The run may still be in progress; see 'waybill runs list'");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
