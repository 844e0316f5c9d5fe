package dev.waybill.cli.batch;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.session.RunningClusterOptions;
import dev.waybill.cli.support.ListPrinter;
import dev.waybill.cli.support.Terminals;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.server.api.ApiJson;
import dev.waybill.server.api.RunComparison;
import dev.waybill.server.api.RunTimeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code waybill runs}. */
@Command(name = "runs", description = "Lists, shows, profiles, compares, awaits or cancels runs.")
public final class RunsCommand {
  private static final String ID_DESCRIPTION = "A submission id, or a --run-id";

  @Command(name = "list", description = "Lists the unfinished and recent runs.")
  void listRuns(
      @Mixin RunningClusterOptions cluster,
      @Option(names = "--json", description = "Prints JSON") boolean isJson) {
    List<RunInfo> runs = cluster.createClient().listRuns();
    ListPrinter.printList(
        runs,
        isJson,
        List.of(
            "submission_id",
            "run_id",
            "state",
            "finished",
            "succeeded",
            "running",
            "submitted",
            "elapsed",
            "user",
            "remaining"),
        run ->
            List.of(
                run.submissionId().value(),
                Objects.toString(run.runId(), ""),
                run.state().name(),
                run.finishedCount() + "/" + run.statementCount(),
                Integer.toString(run.succeededCount()),
                Integer.toString(run.runningCount()),
                run.submissionTime().toString(),
                Terminals.formatDuration(run.elapsedTime()),
                run.principal(),
                run.remainingTime() == null ? "" : Terminals.formatEstimate(run.remainingTime())));
  }

  @Command(name = "show", description = "Prints a run's latest submission and statements as JSON.")
  void showRun(
      @Mixin RunningClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id) {
    WaybillClient client = cluster.createClient();
    System.out.println(
        ApiJson.formatIndented(client.getRun(findSubmissions(client, id).getFirst())));
  }

  @Command(
      name = "timeline",
      description =
          "Prints when each statement ran, the critical path, and lost workers and failovers.")
  void showTimeline(
      @Mixin RunningClusterOptions cluster,
      @Option(names = "--json", description = "Prints JSON") boolean isJson,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id) {
    WaybillClient client = cluster.createClient();
    RunTimeline timeline = client.getTimeline(findSubmissions(client, id).getFirst());
    if (isJson) {
      System.out.println(ApiJson.formatIndented(timeline));
    } else {
      TimelinePrinter.printTimeline(timeline);
    }
  }

  @Command(
      name = "profile",
      description = "Prints where a run's time went, by cause, phase, query and worker.")
  void showProfile(
      @Mixin RunningClusterOptions cluster,
      @Option(names = "--json", description = "Prints JSON") boolean isJson,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id) {
    WaybillClient client = cluster.createClient();
    SubmissionId submissionId = findSubmissions(client, id).getFirst();
    RunProfile profile = client.getProfile(submissionId);
    if (isJson) {
      System.out.println(ApiJson.formatIndented(profile));
    } else {
      ProfilePrinter.printProfile(
          profile,
          profile.state().isTerminal() ? null : client.getRun(submissionId).remainingTime());
    }
  }

  @Command(
      name = "compare",
      description =
          "Compares a run with an earlier one. Failures come first, then the largest increases of elapsed time.")
  void compareRun(
      @Mixin RunningClusterOptions cluster,
      @Option(
              names = "--baseline",
              paramLabel = "ID",
              description =
                  "The earlier run (default: the previous one with similar statement names)")
          @Nullable String baselineId,
      @Option(names = "--json", description = "Prints JSON") boolean isJson,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id) {
    WaybillClient client = cluster.createClient();
    RunComparison comparison =
        client.compareRun(
            findSubmissions(client, id).getFirst(),
            baselineId == null ? null : findSubmissions(client, baselineId).getFirst());
    if (isJson) {
      System.out.println(ApiJson.formatIndented(comparison));
    } else {
      ComparisonPrinter.printComparison(comparison);
    }
  }

  @Command(
      name = "wait",
      description =
          "Waits for a run's latest submission, and exits like 'run'. A signal does not cancel it.")
  int waitForRun(
      @Mixin RunningClusterOptions cluster,
      @Mixin OutputOptions outputOptions,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id) {
    WaybillClient client = cluster.createClient();
    String outputUri = outputOptions.outputUri;
    Supplier<RunInfo> runLoader =
        () -> {
          if (outputUri != null) {
            OutputDirectory.checkNoOverlap(outputUri, client.getClusterInfo().dataRoots());
          }
          return client.getRun(findSubmissions(client, id).getFirst());
        };
    RunInfo run =
        outputUri == null ? runLoader.get() : OutputDirectory.callCluster(outputUri, runLoader);
    try (OutputDirectory output = outputUri == null ? null : new OutputDirectory(outputUri)) {
      var progress = new ProgressDisplay(Map.of(), run.elapsedTime());
      return new BatchRunner(client, run, output, progress, false, outputOptions.maxFileBytes)
          .followRun(Map.of(), outputOptions.reportFile, () -> false);
    }
  }

  @Command(name = "cancel", description = "Cancels the unfinished statements of a run.")
  void cancelRun(
      @Mixin RunningClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id) {
    WaybillClient client = cluster.createClient();
    for (SubmissionId submissionId : findSubmissions(client, id)) {
      System.out.println(submissionId + " " + client.cancelRun(submissionId).state());
    }
  }

  /** Returns the submissions of the run id {@code id}, newest first, or else {@code id} itself. */
  private static List<SubmissionId> findSubmissions(WaybillClient client, String id) {
    List<RunInfo> runs = client.listSubmissions(new RunId(id));
    List<String> userNames = runs.stream().map(run -> run.principal().name()).distinct().toList();
    if (userNames.size() > 1) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The users %s each have the run id '%s'; use a submission id".formatted(userNames, id));
    }
    List<SubmissionId> submissionIds = runs.stream().map(RunInfo::submissionId).toList();
    if (submissionIds.isEmpty() && !IdDigests.isValid(id)) {
      throw new WaybillException(
          ErrorCode.RUN_NOT_FOUND,
          "'%s' is neither a known run id nor a submission id".formatted(id));
    }
    return submissionIds.isEmpty() ? List.of(new SubmissionId(id)) : submissionIds;
  }
}
