package dev.waybill.coordinator.migration;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.DecimalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.sql.frontend.SqlFrontend;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Supplies what the records of format version 1 lack: runs, digests, types and write marks. */
public final class Version1Records {
  private Version1Records() {}

  /** Returns whether {@code submission} has that version. It then has no run and no input ids. */
  public static boolean hasVersion1(Submission submission) {
    return submission.getPrincipal().isEmpty();
  }

  /** Returns the run of one statement, which has the id of its query. */
  public static RunRecord createRun(Submission submission) {
    var statement =
        RunStatement.newBuilder()
            .setName(submission.getName())
            .setSql(submission.getSql())
            .setRunKey(submission.getRunKey());
    submission
        .getParametersMap()
        .keySet()
        .forEach(name -> statement.addParameterNames(name.toLowerCase(Locale.ROOT)));
    return RunRecord.newBuilder()
        .setSubmissionId(submission.getQueryId())
        .setRequestId(submission.getRequestId())
        .setTimeMillis(submission.getTimeMillis())
        .setConcurrency(1)
        .putAllParameters(submission.getParametersMap())
        .putAllSettings(submission.getSettingsMap())
        .putAllExtraTables(submission.getExtraTablesMap())
        .addStatements(statement)
        .setIsSingleQuery(true)
        .build();
  }

  public static Type decodeType(SavedResult.Column column) {
    TypeKind kind = TypeKind.valueOf(column.getTypeKind());
    return kind == TypeKind.DECIMAL
        ? new DecimalType(column.getPrecision(), column.getScale())
        : Type.of(kind);
  }

  /** Returns the content id of the table that a query without a statement digest creates. */
  public static String getContentId(Submission submission) {
    return submission.getFingerprint().isEmpty()
        ? submission.getQueryId()
        : submission.getFingerprint();
  }

  /** Only its result identifies a skipped write. */
  public static boolean mayBeWrite(QuerySummary summary) {
    return hasVersion1(summary.getSubmission())
        && !summary.getSubmission().getRunKey().isEmpty()
        && summary.getResult().getColumnsList().stream()
            .map(SavedResult.Column::getName)
            .toList()
            .equals(List.of("status"));
  }

  /** Returns whether {@code summary} may be an execution of {@code statement} that did nothing. */
  public static boolean isSkippedWrite(QuerySummary summary, RunStatement statement) {
    return mayBeWrite(summary)
        && (statement.getKeepsExisting() || statement.getWrite().getKind() == TableWrite.Kind.DROP);
  }

  /**
   * Returns the parameters that the statement uses, because {@code submission} has those of its
   * whole run. A run assigns no parameter to a statement that it cannot parse.
   */
  public static Set<String> findParameterNames(Submission submission) {
    try {
      return SqlFrontend.findNames(submission.getSql(), DialectOptions.DEFAULT).parameterNames();
    } catch (WaybillException _) {
      return Set.of();
    }
  }
}
