package dev.waybill.benchmark.scale;

import dev.waybill.benchmark.process.WaybillLauncher;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Times the HTTP API and the command line on a cluster that has run many nights. */
record HistoryBenchmark(ScaleCluster cluster, int nightCount, int statementCount) {
  private static final int CHAIN_LENGTH = 5;
  private static final int SAMPLE_COUNT = 5;

  private interface Operation {
    void run() throws IOException, InterruptedException;
  }

  void runNights() {
    WaybillClient client = cluster.getClient();
    List<RunRequest.Statement> statements =
        IntStream.range(0, statementCount).mapToObj(HistoryBenchmark::createStatement).toList();
    for (int night = 1; night <= nightCount; night++) {
      RunInfo run =
          client.submitRun(
              new RunRequest(
                  UUID.randomUUID().toString(),
                  getRunId(night),
                  statements,
                  RunRequest.DEFAULT_CONCURRENCY,
                  Map.of(),
                  QuerySettings.DEFAULTS.withValue(QuerySettings.REUSE_ENABLED, "false"),
                  Map.of()));
      while (!run.state().isTerminal()) {
        run = client.pollRun(run.submissionId(), statementCount - 1);
      }
      System.out.printf(
          "night %d succeeded %d of %d seconds %.1f%n",
          night, run.succeededCount(), statementCount, run.elapsedTime().toMillis() / 1e3);
    }
  }

  void printLatencies() throws IOException, InterruptedException {
    WaybillClient client = cluster.getClient();
    RunId runId = getRunId(nightCount);
    SubmissionId submissionId = client.listSubmissions(runId).getFirst().submissionId();
    printLatency("GET /v1/cluster", client::getClusterInfo);
    printLatency("GET /v1/runs", client::listRuns);
    printLatency("GET /v1/runs?run_id", () -> client.listSubmissions(getRunId(1)));
    printLatency("GET /v1/runs/ID", () -> client.getRun(submissionId));
    printLatency("GET /v1/runs/ID/timeline", () -> client.getTimeline(submissionId));
    printLatency("GET /v1/runs/ID/comparison", () -> client.compareRun(submissionId, null));
    printLatency("GET /v1/queries", client::listQueries);
    printLatency("GET /v1/queries?brief", client::listBriefQueries);
    printLatency("GET /v1/query-history", () -> client.readQueryPage(Long.MAX_VALUE, ""));
    for (String command :
        List.of(
            "runs list",
            "runs timeline " + runId,
            "runs compare " + runId,
            "query list",
            "query list --history=" + nightCount * statementCount,
            "audit")) {
      List<Object> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
      arguments.add("--cluster=" + cluster.getDirectory());
      printLatency(
          "waybill " + command,
          () ->
              WaybillLauncher.ofCheckout().runCommand(arguments, ProcessBuilder.Redirect.DISCARD));
    }
  }

  private static RunRequest.Statement createStatement(int index) {
    String dependency =
        index % CHAIN_LENGTH == 0 ? "" : "-- depends_on: q%03d\n".formatted(index - 1);
    return new RunRequest.Statement("q%03d".formatted(index), dependency + WideQuery.SQL, null);
  }

  private static RunId getRunId(int night) {
    return new RunId("night-" + night);
  }

  private static void printLatency(String label, Operation operation)
      throws IOException, InterruptedException {
    long[] millis = new long[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      long startNanos = System.nanoTime();
      operation.run();
      millis[index] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-40s median_ms %d max_ms %d%n",
        label, millis[SAMPLE_COUNT / 2], millis[SAMPLE_COUNT - 1]);
  }
}
