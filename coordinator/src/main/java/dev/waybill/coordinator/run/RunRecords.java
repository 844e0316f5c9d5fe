package dev.waybill.coordinator.run;

import com.google.common.collect.Maps;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Encodes requests as run records, and derives the submissions of their queries. */
public final class RunRecords {
  private RunRecords() {}

  /**
   * Returns the run of a single query, without parsing it, so without the names that it reads or
   * writes.
   */
  public static RunRecord encodeQuery(QueryRequest query, Principal principal) {
    var request =
        new RunRequest(
            query.requestId(),
            RunId.parseRunKey(query.runKey()).orElse(null),
            List.of(new RunRequest.Statement(query.name(), query.sql(), null)),
            1,
            query.parameters(),
            query.settings(),
            query.extraTables());
    return encodeRun(request, principal, true)
        .addStatements(
            RunStatement.newBuilder()
                .setName(query.name())
                .setSql(query.sql())
                .setRunKey(query.runKey())
                .addAllParameterNames(
                    query.parameters().keySet().stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .toList()))
        .build();
  }

  /** Returns the query id of a statement without a run key, which a repeated request also has. */
  public static QueryId deriveQueryId(RunRecord run, int statementIndex) {
    return new QueryId(
        Principal.decodeName(run.getPrincipal())
            .deriveId(
                run.getIsSingleQuery()
                    ? "request " + run.getRequestId()
                    : "submission " + run.getSubmissionId(),
                Integer.toString(statementIndex)));
  }

  /** Returns the submission of a statement, with the time of the run and without a query id. */
  public static Submission createSubmission(RunRecord run, int statementIndex) {
    RunStatement statement = run.getStatements(statementIndex);
    Map<String, ParameterValue> parameters =
        selectParameters(run.getParametersMap(), run.getParameterTypesMap(), statement);
    Submission.Builder submission =
        Submission.newBuilder()
            .setSubmissionId(run.getSubmissionId())
            .setStatementIndex(statementIndex)
            .setRequestId(run.getRequestId())
            .setPrincipal(run.getPrincipal())
            .setTimeMillis(run.getTimeMillis())
            .setName(statement.getName())
            .setSql(statement.getSql())
            .putAllParameters(ParameterValue.getTexts(parameters))
            .putAllParameterTypes(ParameterValue.getTypeNames(parameters))
            .putAllSettings(run.getSettingsMap())
            .putAllSettings(statement.getSettingsMap())
            .setScriptDigest(statement.getScriptDigest())
            .putAllExtraTables(run.getExtraTablesMap())
            .setRunKey(statement.getRunKey())
            .setStatementDigest(
                statement.getRunKey().isEmpty()
                    ? ""
                    : computeDigest(
                        describeSettings(run, statement) + statement.getSql(), parameters))
            .setIsWrite(statement.hasWrite())
            .addAllReadNames(statement.getReadNamesList())
            .putAllTemporaryNames(statement.getTemporaryNamesMap());
    if (!run.getCommitNonce().isEmpty()) {
      submission.setCommitId(
          IdDigests.deriveId(List.of(run.getCommitNonce(), Integer.toString(statementIndex))));
    }
    return (statement.hasWrite() ? submission.setWrite(statement.getWrite()) : submission).build();
  }

  /** Returns the record of {@code request} without statements and without a time. */
  static RunRecord.Builder encodeRun(
      RunRequest request, Principal principal, boolean isSingleQuery) {
    return RunRecord.newBuilder()
        .setSubmissionId(principal.deriveId(isSingleQuery ? "query" : "run", request.requestId()))
        .setRequestId(request.requestId())
        .setPrincipal(principal.name())
        .setRunId(Objects.toString(request.runId(), ""))
        .setConcurrency(request.concurrency())
        .putAllParameters(ParameterValue.getTexts(request.parameters()))
        .putAllParameterTypes(ParameterValue.getTypeNames(request.parameters()))
        .putAllSettings(request.settings().overrides())
        .putAllExtraTables(request.extraTables())
        .setKeepsWrites(request.repetition().keepsWrites())
        .setIsCanceled(false)
        .setIsSingleQuery(isSingleQuery);
  }

  /**
   * Returns the size of {@code run} or, if that is more, of the submissions of all its queries. A
   * result above {@link RunRequest#MAX_SIZE_BYTES} is a lower bound.
   */
  static long computeSize(RunRecord run) {
    long sizeBytes = 0;
    for (int index = 0;
        index < run.getStatementsCount() && sizeBytes <= RunRequest.MAX_SIZE_BYTES;
        index++) {
      sizeBytes += createSubmission(run, index).getSerializedSize();
    }
    return Math.max(run.getSerializedSize(), sizeBytes);
  }

  /** Returns whether {@code earlier} has the text and the used parameters of {@code statement}. */
  static boolean hasSameText(Submission earlier, ActiveStatement statement) {
    String earlierDigest =
        earlier.getStatementDigest().isEmpty()
            ? computeDigest(
                earlier.getSql(),
                selectParameters(
                    earlier.getParametersMap(), earlier.getParameterTypesMap(), statement.record))
            : earlier.getStatementDigest();
    return earlierDigest.equals(statement.submission.getStatementDigest());
  }

  private static Map<String, ParameterValue> selectParameters(
      Map<String, String> texts, Map<String, String> typeNames, RunStatement statement) {
    Set<String> usedNames = Set.copyOf(statement.getParameterNamesList());
    Predicate<String> isUsed = name -> usedNames.contains(name.toLowerCase(Locale.ROOT));
    return ParameterValue.combineMaps(
        Maps.filterKeys(texts, isUsed::test), Maps.filterKeys(typeNames, isUsed::test));
  }

  /** Returns the settings that change the meaning of the text, or nothing for the defaults. */
  private static String describeSettings(RunRecord run, RunStatement statement) {
    Map<String, String> settings = new TreeMap<>(run.getSettingsMap());
    settings.putAll(statement.getSettingsMap());
    settings.keySet().removeIf(key -> !key.startsWith("sql."));
    return DialectOptions.of(QuerySettings.ofValidEntries(settings)).equals(DialectOptions.DEFAULT)
        ? ""
        : settings.toString();
  }

  private static String computeDigest(String sql, Map<String, ParameterValue> sortedParameters) {
    List<String> parts = new ArrayList<>(List.of(sql.replace("\r\n", "\n").strip()));
    sortedParameters.forEach((name, value) ->
        parts.addAll(
            List.of(
                name,
                Objects.toString(value.typeName(), ""),
                value.text() == null ? "" : "=" + value.text())));
    return IdDigests.deriveId(parts);
  }
}
