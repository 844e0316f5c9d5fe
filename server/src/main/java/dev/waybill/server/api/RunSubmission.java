package dev.waybill.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.query.RunRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The body of a request to submit or check a run. Only {@code statements} is required. */
public record RunSubmission(
    @Nullable String requestId,
    @Nullable RunId runId,
    @Nullable List<@Nullable Statement> statements,
    @Nullable Integer concurrency,
    @Nullable Map<String, String> parameters,
    @Nullable Map<String, String> settings,
    @Nullable Map<String, String> tables,
    boolean keepWrites,
    @Nullable List<@Nullable String> rerun,
    @Nullable Map<String, String> variables) {
  /** A {@link RunRequest.Statement} whose required fields may be missing. */
  public record Statement(@Nullable String name, @Nullable String sql, @Nullable String error) {}

  public static RunSubmission of(RunRequest request) {
    return new RunSubmission(
        request.requestId(),
        request.runId(),
        request.statements().stream()
            .map(statement -> new Statement(statement.name(), statement.sql(), statement.error()))
            .toList(),
        request.concurrency(),
        ParameterValue.getTexts(request.parameters()),
        request.settings().overrides(),
        request.extraTables(),
        request.repetition().keepsWrites(),
        new ArrayList<@Nullable String>(request.repetition().rerunNames()),
        request.variables());
  }

  public RunRequest toRequest() {
    return new RunRequest(
        requestId == null ? UUID.randomUUID().toString() : requestId,
        runId,
        statements == null
            ? List.of()
            : statements.stream().map(RunSubmission::validateStatement).toList(),
        requireNonNullElse(concurrency, RunRequest.DEFAULT_CONCURRENCY),
        ParameterValue.ofUntyped(Submission.validateMap("parameters", parameters)),
        new QuerySettings(Submission.validateMap("settings", settings)),
        Submission.validateMap("tables", tables),
        new RunRequest.Repetition(
            keepWrites,
            rerun == null
                ? List.of()
                : rerun.stream().map(name -> requireNonNullElse(name, "")).toList()),
        Submission.validateMap("variables", variables));
  }

  private static RunRequest.Statement validateStatement(@Nullable Statement statement) {
    if (statement == null || statement.name() == null || statement.sql() == null) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "Each statement requires the fields \"name\" and \"sql\"");
    }
    return new RunRequest.Statement(statement.name(), statement.sql(), statement.error());
  }
}
