package dev.waybill.server.http;

import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.setting.SettingParsers;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.api.RunComparison;
import dev.waybill.server.api.RunSubmission;
import dev.waybill.server.api.RunSummary;
import dev.waybill.server.api.RunTimeline;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** The endpoints that submit, follow and cancel runs. */
final class RunRoutes {
  private static final String RUN_PATH = "/v1/runs/([\\w-]+)";

  private final TableAccessPolicy tablePolicy;
  private final RunSummaries summaries;
  private final RunForecasts forecasts;

  RunRoutes(TableAccessPolicy tablePolicy, RunSummaries summaries) {
    this.summaries = summaries;
    forecasts = new RunForecasts(summaries);
    this.tablePolicy = tablePolicy;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.of(
            "POST",
            "/v1/runs",
            call -> call.sendJson(200, call.service().submitRun(readRequest(call)))),
        Route.of(
            "POST",
            "/v1/runs/check",
            call -> call.sendJson(200, call.service().checkRun(readRequest(call)))),
        Route.of("GET", "/v1/runs", this::sendRuns),
        Route.of("GET", RUN_PATH, this::sendRun),
        Route.of("GET", RUN_PATH + "/summary", this::sendSummary),
        Route.of(
            "GET",
            RUN_PATH + "/timeline",
            call ->
                call.sendJson(
                    200, RunTimeline.of(loadSummary(call), call.service().listClusterEvents()))),
        Route.of(
            "GET",
            RUN_PATH + "/profile",
            call -> call.sendJson(200, call.service().getRunProfile(getSubmissionId(call)))),
        Route.of("GET", RUN_PATH + "/comparison", this::sendComparison),
        Route.of(
            "GET",
            RUN_PATH + "/statements/(\\d+)",
            call ->
                call.sendJson(
                    200,
                    Map.of(
                        "sql",
                        call.service()
                            .getStatementText(
                                getSubmissionId(call),
                                Integer.parseInt(call.pathParameters().get(1)))))),
        Route.of(
            "POST",
            RUN_PATH + "/cancel",
            call -> call.sendJson(200, call.service().cancelRun(getSubmissionId(call)))));
  }

  private void sendRuns(HttpCall call) throws IOException {
    List<RunInfo> runs =
        call.findQueryParameter("run_id")
            .map(RunId::new)
            .map(call.service()::listSubmissions)
            .orElseGet(call.service()::listRuns);
    call.sendJson(
        200, runs.stream().map(run -> forecasts.addRemainingTime(call.service(), run)).toList());
  }

  private void sendSummary(HttpCall call) throws IOException {
    RunSummary run = loadSummary(call);
    call.sendJson(
        200,
        run.state().isTerminal()
            ? run
            : run.withRemainingTime(
                forecasts
                    .addRemainingTime(
                        call.service(), call.service().getRunOverview(run.submissionId()))
                    .remainingTime()));
  }

  private void sendRun(HttpCall call) throws IOException {
    OptionalInt finishedCount =
        call.findQueryParameter("after").stream()
            .mapToInt(text -> SettingParsers.parseInteger(text, 0, Integer.MAX_VALUE))
            .findFirst();
    call.sendJson(
        200,
        forecasts.addRemainingTime(
            call.service(),
            call.service().awaitRun(getSubmissionId(call), finishedCount, call.parseWait())));
  }

  private void sendComparison(HttpCall call) throws IOException {
    RunSummary run = loadSummary(call);
    Optional<RunSummary> baseline =
        call.findQueryParameter("baseline")
            .map(id -> summaries.loadSummary(call.service(), new SubmissionId(id)))
            .or(() -> summaries.findBaseline(call.service(), run));
    call.sendJson(200, RunComparison.of(run, baseline.orElse(null)));
  }

  private RunSummary loadSummary(HttpCall call) {
    return summaries.loadSummary(call.service(), getSubmissionId(call));
  }

  private RunRequest readRequest(HttpCall call) throws IOException {
    RunRequest request = call.readJson(RunSubmission.class).toRequest();
    tablePolicy.checkTables(request.extraTables(), call.service().getAccess());
    return request;
  }

  private static SubmissionId getSubmissionId(HttpCall call) {
    return new SubmissionId(call.pathParameters().getFirst());
  }
}
