package dev.waybill.coordinator.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a statement that an earlier submission of its run committed runs again.
 *
 * <p>A query or a CREATE runs again if its text, its parameters or its inputs changed, or if a
 * rerun names it or a dependency. A modification runs again after the run has created its table
 * again, or if a rerun names it and it is out of date. No write runs again if that would discard
 * what another run wrote, and no statement runs again on a {@linkplain SupersededInputs superseded
 * input}. A write that is out of date and does not run again fails, unless the submission keeps
 * writes.
 */
final class RepetitionRules {
  sealed interface Decision {}

  record Execute() implements Decision {}

  record Reuse(QuerySummary summary, List<String> changedInputs) implements Decision {}

  record Refuse(ErrorCode code, String message) implements Decision {}

  private final ActiveStatement statement;
  private final @Nullable Map<String, String> contentIdsByInput;
  private final @Nullable CatalogEntry target;
  private final Set<String> supersededNames;

  /** {@code contentIdsByInput} are those of the statement's plan, or null if planning failed. */
  RepetitionRules(
      ActiveStatement statement,
      @Nullable Map<String, String> contentIdsByInput,
      Set<String> supersededNames,
      Catalog catalog) {
    this.statement = statement;
    this.contentIdsByInput = contentIdsByInput;
    target = catalog.entries().get(statement.record.getWrite().getName());
    this.supersededNames = supersededNames;
  }

  Decision decideRepetition(List<QuerySummary> committedQueries) {
    if (statement.record.hasWrite() && !committedQueries.isEmpty()) {
      return decideWrite(committedQueries.getFirst());
    }
    if (isRerunRequired()) {
      return decideExecution();
    }
    return committedQueries.stream()
        .filter(summary -> isUpToDate(summary) || isUnverifiable(summary))
        .findFirst()
        .<Decision>map(summary -> new Reuse(summary, listReportedInputs(summary)))
        .orElseGet(this::decideExecution);
  }

  private Decision decideWrite(QuerySummary committed) {
    TableWrite write = statement.record.getWrite();
    CatalogChange change = committed.getCatalogChange();
    boolean isModification =
        write.getKind() == TableWrite.Kind.MODIFY
            || write.getKind() == TableWrite.Kind.MODIFY_IN_PLACE
            || !change.getBaseQueryId().isEmpty();
    // A tombstone before format version 4 has neither the write nor the digest.
    if ((committed.getSubmission().hasWrite() || !committed.getIsDeleted())
        && !committed
            .getSubmission()
            .getScriptDigest()
            .equals(statement.record.getScriptDigest())) {
      return new Refuse(
          ErrorCode.WRITE_ALREADY_COMMITTED,
          "This run already committed a write of the file, whose list of writes has since changed. Restore the list, or use another run id");
    }
    if (committed.getIsCommitUnknown()) {
      return decideUnknownCommit(committed);
    }
    if (!committed.hasCatalogChange()) {
      // IF EXISTS or IF NOT EXISTS skipped it. A skipped DROP must not drop a later table, and a
      // skipped CREATE must not restore one that the run has since dropped or renamed.
      boolean staysSkipped =
          write.getKind() == TableWrite.Kind.DROP
              || statement.record.getIsWrittenOnce()
              || isDroppedByRun(write.getName());
      return staysSkipped && (hasSameText(committed) || write.getKind() == TableWrite.Kind.DROP)
          ? new Reuse(committed, List.of())
          : decideExecution();
    }
    if (statement.record.getIsWrittenOnce()) {
      // The name may now belong to another table, so the catalog does not show whether the write is
      // in effect.
      return decideModification(committed);
    }
    if (!change.getName().equals(write.getName())) {
      return isModification ? decideModification(committed) : decideExecution();
    }
    if (change.getIsDrop() && write.getKind() == TableWrite.Kind.DROP) {
      // A DROP before the run's own CREATE is done. One after it follows each rerun of the CREATE.
      String runKey = statement.record.getRunKey();
      return target == null
              || (RunId.isSameRun(runKey, target.getOriginRunKey())
                  && !RunId.isSameRun(runKey, change.getDroppedRunKey()))
          ? new Reuse(committed, List.of())
          : decideReplacement();
    }
    boolean isRepeatable = !isModification && supersededNames.isEmpty();
    if (target == null && !isRepeatable && isDroppedByRun(write.getName())) {
      return decideModification(committed);
    }
    if (target == null || !Catalog.listVersions(target).contains(Catalog.getCreatorId(committed))) {
      boolean isOverridden = keepsWrites() || (isNamedForRerun() && !isUpToDate(committed));
      return isModification && isOverridden && target != null && !isWrittenOnlyByRun(target)
          ? decideModification(committed)
          : decideReplacement();
    }
    if (isModification) {
      return canOverwriteAgain(committed) ? decideExecution() : decideModification(committed);
    }
    if (!isWrittenOnlyByRun(target)) {
      return decideModifiedCreation(committed);
    }
    return isRerunRequired() || (isRepeatable && !isUpToDate(committed))
        ? decideExecution()
        : retainWrite(committed);
  }

  /** A modification reads the current version of its table, so it keeps later writes. */
  private Decision decideModification(QuerySummary committed) {
    return isNamedForRerun() && !isUpToDate(committed) ? decideExecution() : retainWrite(committed);
  }

  /** The commit of a repeated overwrite verifies that no later write changed its partitions. */
  private boolean canOverwriteAgain(QuerySummary committed) {
    return committed.getCatalogChange().getIsBlindOverwrite()
        && !keepsWrites()
        && supersededNames.isEmpty()
        && hasSameText(committed)
        && !findChangedInputs(committed).orElse(List.of()).isEmpty();
  }

  private Decision decideUnknownCommit(QuerySummary attempted) {
    if (isNamedForRerun()) {
      return decideExecution();
    }
    return keepsWrites()
        ? new Reuse(attempted.toBuilder().clearFailure().build(), List.of())
        : new Refuse(
            ErrorCode.COMMIT_STATE_UNKNOWN,
            "It is unknown whether query %s of this run wrote %s. Check the table, then use --keep-writes if it did, or --rerun %s if it did not"
                .formatted(
                    QueryRecords.getQueryId(attempted),
                    statement.record.getWrite().getName(),
                    statement.record.getName()));
  }

  /** Decides for a CREATE whose table another run has since modified. */
  private Decision decideModifiedCreation(QuerySummary committed) {
    if (isNamedForRerun()) {
      return new Refuse(
          ErrorCode.WRITE_ALREADY_COMMITTED,
          "Another run has since modified %s, and --rerun %s would discard its writes. Use another run id to replace the table"
              .formatted(committed.getCatalogChange().getName(), statement.record.getName()));
    }
    // IF NOT EXISTS would now skip the statement, whatever its inputs are.
    return committed.getCatalogChange().getIsConditional() && hasSameText(committed)
        ? new Reuse(committed, List.of())
        : retainWrite(committed);
  }

  /** Decides for a write whose effect is gone. */
  private Decision decideReplacement() {
    return target == null || isWrittenOnlyByRun(target)
        ? decideExecution()
        : new Refuse(
            ErrorCode.TABLE_ALREADY_EXISTS,
            "This run already committed the statement, and %s was since created outside the run. Drop it, or use another run id. CREATE TEMPORARY TABLE and CREATE TEMPORARY VIEW keep staging data private to a run id"
                .formatted(target.getName()));
  }

  /** Decides for a write that is in effect and must not run again. */
  private Decision retainWrite(QuerySummary committed) {
    List<String> changedInputs = findChangedInputs(committed).orElse(List.of());
    if (keepsWrites() || (hasSameText(committed) && changedInputs.isEmpty())) {
      return new Reuse(committed, listReportedInputs(committed));
    }
    return new Refuse(
        ErrorCode.WRITE_ALREADY_COMMITTED,
        "This run already wrote %s as query %s, %s. Use --keep-writes to accept that write, or --rerun %s to run the statement again"
            .formatted(
                committed.getCatalogChange().getName(),
                QueryRecords.getQueryId(committed),
                hasSameText(committed)
                    ? "and these inputs have since changed: " + String.join(", ", changedInputs)
                    : "with another text or other parameters",
                statement.record.getName()));
  }

  private boolean keepsWrites() {
    return statement.run.logged.getRecord().getKeepsWrites();
  }

  private boolean isNamedForRerun() {
    return statement.record.getRerun() == RunStatement.Rerun.NAMED;
  }

  /** A dependent that cannot run again is decided as if no rerun was requested. */
  private boolean isRerunRequired() {
    return isNamedForRerun()
        || (statement.record.getRerun() == RunStatement.Rerun.DEPENDENT
            && supersededNames.isEmpty());
  }

  private Decision decideExecution() {
    return supersededNames.isEmpty()
        ? new Execute()
        : new Refuse(
            ErrorCode.TABLE_NOT_FOUND,
            "The version of %s that the statement reads in this run has since been replaced. Use another run id to read the current one"
                .formatted(String.join(", ", supersededNames)));
  }

  private boolean isWrittenOnlyByRun(CatalogEntry entry) {
    return Catalog.isWrittenOnlyByRun(
        entry, statement.record.getRunKey(), statement.getPrincipal());
  }

  private boolean isDroppedByRun(String name) {
    return statement.run.getWriters(name).getLast().record.getWrite().getKind()
        == TableWrite.Kind.DROP;
  }

  private boolean hasSameText(QuerySummary committed) {
    return RunRecords.hasSameText(committed.getSubmission(), statement);
  }

  private boolean isUpToDate(QuerySummary committed) {
    return hasSameText(committed) && findChangedInputs(committed).filter(List::isEmpty).isPresent();
  }

  /** Returns whether a result can be neither compared with its inputs nor computed again. */
  private boolean isUnverifiable(QuerySummary committed) {
    return !supersededNames.isEmpty()
        && hasSameText(committed)
        && findChangedInputs(committed).isEmpty();
  }

  /** Returns the inputs that changed or, if they cannot be compared, those that may have. */
  private List<String> listReportedInputs(QuerySummary committed) {
    return findChangedInputs(committed)
        .orElseGet(() ->
            committed.getContentIdsByInputMap().keySet().stream()
                .filter(name -> !supersededNames.contains(name))
                .sorted()
                .toList());
  }

  /** Returns empty if that is unknown: planning failed, or the query has format version 1. */
  private Optional<List<String>> findChangedInputs(QuerySummary committed) {
    Map<String, String> currentIds = contentIdsByInput;
    if (currentIds == null || committed.getSubmission().getPrincipal().isEmpty()) {
      return Optional.empty();
    }
    Map<String, String> committedIds = committed.getContentIdsByInputMap();
    return Optional.of(
        Stream.concat(currentIds.keySet().stream(), committedIds.keySet().stream())
            .filter(name ->
                !supersededNames.contains(name)
                    && !Objects.equals(currentIds.get(name), committedIds.get(name)))
            .distinct()
            .sorted()
            .toList());
  }
}
