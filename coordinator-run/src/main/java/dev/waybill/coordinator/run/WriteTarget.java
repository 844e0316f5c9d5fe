package dev.waybill.coordinator.run;

import static dev.waybill.coordinator.migration.Version3Records.getOrderKey;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the entry that a statement writes to the committed writes of its run. The commits of the
 * statements that change its name must be {@linkplain CommittedWrites loaded}.
 */
final class WriteTarget {
  /** Bounds the search for the query id of an earlier execution. */
  private static final int MAX_GENERATION_COUNT = 1000;

  private final ActiveStatement statement;
  private final Catalog catalog;
  private final @Nullable CatalogEntry entry;
  private final @Nullable CatalogEntry source;

  WriteTarget(ActiveStatement statement, Catalog catalog) {
    this(statement, catalog, name -> Optional.ofNullable(catalog.entries().get(name)));
  }

  /** {@code entryFinder} may anticipate writes that {@code catalog} does not have yet. */
  WriteTarget(
      ActiveStatement statement,
      Catalog catalog,
      Function<String, Optional<CatalogEntry>> entryFinder) {
    this.statement = statement;
    this.catalog = catalog;
    entry =
        entryFinder
            .apply(statement.record.getWrite().getName())
            .flatMap(found -> correctExternalEntry(statement, found))
            .orElse(null);
    source = entryFinder.apply(statement.record.getSourceName()).orElse(null);
  }

  String getName() {
    return statement.record.getWrite().getName();
  }

  boolean exists() {
    return entry != null;
  }

  /** Returns whether the statement is a DROP, or a CREATE that does not read its table. */
  boolean isRemovedByStatement() {
    return statement.record.getSourceName().isEmpty() && removesName(statement);
  }

  boolean isWrittenOnlyByRun() {
    return entry != null && isWrittenOnlyByRun(entry);
  }

  private boolean isWrittenOnlyByRun(CatalogEntry table) {
    return Catalog.isWrittenOnlyByRun(
        table, statement.record.getRunKey(), statement.getPrincipal());
  }

  /** Returns whether the statement is a RENAME whose source this run has not created. */
  boolean lacksOwnSource() {
    return !statement.record.getSourceName().isEmpty()
        && (source == null || !isCreatedByRun(source));
  }

  /** Returns whether the entry is, or was computed from, the table of {@code write}. */
  boolean containsWrite(QuerySummary write) {
    return entry != null && Catalog.listVersions(entry).contains(Catalog.getCreatorId(write));
  }

  /**
   * Returns whether the name with which the run leaves the table of {@code creation} is absent, or
   * still has an older table.
   */
  boolean lacksCreation(QuerySummary creation) {
    if (containsWrite(creation)) {
      return false;
    }
    return streamLaterRemovals()
        .min(Comparator.comparingInt(later -> later.index))
        .map(removal ->
            removal.record.getSourceName().equals(getName())
                && new WriteTarget(removal, catalog).lacksCreation(creation))
        .orElse(
            entry == null
                || entry.getCreationTimeMillis() < creation.getSubmission().getTimeMillis());
  }

  /** Returns the later statements that drop, rename or replace this name, committed or not. */
  Stream<ActiveStatement> streamLaterRemovals() {
    return statement
        .run
        .streamChanges(getName())
        .filter(later ->
            later.index > statement.index
                && removesName(later)
                && !later.record.getKeepsExisting());
  }

  boolean isCreatedOutsideRun(QuerySummary write) {
    return entry != null && !containsWrite(write) && !isCreatedByRun(entry);
  }

  /** Returns whether a CREATE that precedes the statement has executed since {@code write}. */
  boolean isUndone(QuerySummary write) {
    CatalogEntry table = entry;
    if (table == null || containsWrite(write) || !isCreatedByRun(table)) {
      return false;
    }
    Optional<ActiveStatement> creator = findCreator(table);
    if (creator.isPresent()) {
      return creator.get().index < statement.index
          && isCreatedAfter(table, creator.get().lastCommit, write);
    }
    CatalogChange change = write.getCatalogChange();
    if (write.getSubmission().getRepeatedWrite().getPrecedesRemoval()) {
      return false;
    }
    return change.getIsDrop()
        ? listRunKeys(table).contains(change.getDroppedRunKey())
        : isLaterExecution(table, change.getBaseQueryId());
  }

  /** Returns whether the run has created the source of the RENAME {@code write} again. */
  boolean hasRecreatedSource(QuerySummary write) {
    return source != null && isLaterExecution(source, write.getCatalogChange().getBaseQueryId());
  }

  /**
   * Returns whether the run has renamed, replaced or dropped the table of {@code write}, and would
   * not do so again after a repetition.
   */
  boolean isDisplacedByRun(QuerySummary write) {
    if (!write.getCatalogChange().getName().equals(getName())
        || !statement.record.getSourceName().isEmpty()
        || containsWrite(write)
        || isUndone(write)) {
      return false;
    } else if (statement.awaitsRerun()
        && statement
            .run
            .streamChanges(getName())
            .anyMatch(other -> other != statement && removesName(other) && other.awaitsRerun())) {
      boolean isNameInUse =
          statement.record.getWrite().getKind() == TableWrite.Kind.CREATE
              && entry != null
              && !entry.getOriginRunKey().equals(statement.record.getRunKey())
              && !write.getCatalogChange().getReplacesExisting();
      return isRemovedByStatement() ? isNameInUse : isRemovedLater();
    } else if (!isRemovedByStatement()) {
      return isRemovedLater() || (entry != null && isCreatedByRun(entry));
    } else if (entry == null) {
      return catalog
          .findEntryCreatedBy(Catalog.getCreatorId(write))
          .filter(table -> !table.getName().equals(getName()) && isWrittenOnlyByRun(table))
          .isPresent();
    }
    return isCreatedByRun(entry)
        && !entry.getOriginRunKey().equals(statement.record.getRunKey())
        && (findCreator(entry).isEmpty() || !write.getCatalogChange().getReplacesExisting());
  }

  /** Returns whether a later statement has dropped, renamed or replaced what has this name. */
  boolean isRemovedLater() {
    return streamLaterWrites().anyMatch(WriteTarget::removesName);
  }

  /** Returns a later RENAME or DROP SCHEMA that has changed this name. */
  Optional<ActiveStatement> findLaterNameChange() {
    return streamLaterWrites()
        .filter(later ->
            !later.record.getSourceName().isEmpty()
                || !later.record.getWrite().getName().equals(getName()))
        .findFirst();
  }

  /**
   * Returns a later write that the table already contains, unless it commutes with {@code write}.
   */
  Optional<ActiveStatement> findOvertakingWrite(QuerySummary write) {
    return streamLaterWrites()
        .filter(later ->
            containsWrite(Objects.requireNonNull(later.lastCommit)) && !commutesWith(write, later))
        .findFirst();
  }

  boolean hasLaterWrite() {
    return streamLaterWrites().findAny().isPresent();
  }

  /** Returns whether a later committed modification has read this table. */
  boolean hasLaterRowChange() {
    return streamLaterWrites().anyMatch(WriteTarget::readsOwnTable);
  }

  /**
   * Returns whether a preceding modification has executed again since {@code write}, and their
   * order matters.
   */
  boolean followsRepeatedWrite(QuerySummary write) {
    return streamPrecedingWritersSince(write)
        .filter(writer -> !removesName(writer) && !removesName(statement))
        .anyMatch(writer -> {
          QuerySummary repeated = Objects.requireNonNull(writer.lastCommit);
          return repeated.getSubmission().hasRepeatedWrite()
              && !repeated.getSubmission().getRepeatedWrite().getIsTableRecreated()
              && !commutesWith(write, writer)
              && !(write.getCatalogChange().getIsBlindOverwrite()
                  && repeated.getCatalogChange().getIsBlindOverwrite());
        });
  }

  /** Returns whether a rerun of the file has written this table, and ended before the statement. */
  boolean followsInterruptedRerun(QuerySummary write) {
    return streamPrecedingWritersSince(write)
        .filter(writer -> Scripts.isSameFile(writer.record, statement.record))
        .anyMatch(writer ->
            Objects.requireNonNull(writer.lastCommit).getSubmission().getRerunKey()
                > getOrderKey(write));
  }

  boolean isQueryOfStatement(String queryId) {
    return IntStream.range(0, MAX_GENERATION_COUNT)
        .anyMatch(generation -> statement.deriveQueryId(generation).value().equals(queryId));
  }

  /** Returns the preceding writers that have committed since {@code write}. */
  Stream<ActiveStatement> streamPrecedingWritersSince(QuerySummary write) {
    return statement.run.getWriters(getName()).stream()
        .takeWhile(writer -> writer.index < statement.index)
        .filter(writer ->
            writer.lastCommit != null && getOrderKey(writer.lastCommit) > getOrderKey(write));
  }

  private boolean commutesWith(QuerySummary write, ActiveStatement other) {
    return statement.record.getWrite().getKeepsRows()
        || other.record.getWrite().getKeepsRows()
        || (isAppend(statement, write)
            && isAppend(other, Objects.requireNonNull(other.lastCommit)));
  }

  private Stream<ActiveStatement> streamLaterWrites() {
    return CommittedWrites.streamLaterWrites(statement, getName());
  }

  private boolean isCreatedByRun(CatalogEntry table) {
    return statement.getPrincipal().equals(Principal.decodeName(table.getPrincipal()))
        && RunId.isSameRun(statement.record.getRunKey(), table.getOriginRunKey());
  }

  /** Returns the statement of this submission that created {@code table} under this name. */
  private Optional<ActiveStatement> findCreator(CatalogEntry table) {
    return statement.run.getWriters(getName()).stream()
        .filter(writer -> writer.record.getRunKey().equals(table.getOriginRunKey()))
        .findFirst();
  }

  /**
   * Returns whether {@code queryId} is an earlier query of a statement that created {@code table}.
   */
  private boolean isLaterExecution(CatalogEntry table, String queryId) {
    List<QueryId> versions = Catalog.listVersions(table);
    return isCreatedByRun(table)
        && listRunKeys(table).stream()
            .anyMatch(runKey ->
                IntStream.range(0, MAX_GENERATION_COUNT)
                    .mapToObj(generation ->
                        QueryRecords.deriveKeyedId(statement.getPrincipal(), runKey, generation))
                    .takeWhile(id -> !versions.contains(id))
                    .anyMatch(id -> id.value().equals(queryId)));
  }

  /** Replaces {@code entry} if another engine has dropped its table, or created another one. */
  private static Optional<CatalogEntry> correctExternalEntry(
      ActiveStatement statement, CatalogEntry entry) {
    QuerySummary commit = statement.lastCommit;
    if (commit == null || !Catalog.listVersions(entry).contains(Catalog.getCreatorId(commit))) {
      return Optional.of(entry);
    }
    return switch (statement.tableMatch) {
      case SAME -> Optional.of(entry);
      case ABSENT -> Optional.empty();
      case OTHER ->
          Optional.of(
              CatalogEntry.newBuilder()
                  .setName(entry.getName())
                  .setQueryId(IdDigests.deriveId(List.of()))
                  .build());
    };
  }

  private static List<String> listRunKeys(CatalogEntry table) {
    return List.of(table.getOriginRunKey(), table.getRunKey());
  }

  /** If {@code creation} did not commit {@code table}, a preview expects its next execution to. */
  private boolean isCreatedAfter(
      CatalogEntry table, @Nullable QuerySummary creation, QuerySummary write) {
    if (creation == null) {
      return true;
    }
    return Catalog.listVersions(table).contains(QueryRecords.getQueryId(creation))
        ? getOrderKey(creation) > getOrderKey(write)
        : !creation.getIsCommitUnknown()
            || catalog.findEntryCreatedBy(new QueryId(table.getQueryId())).isEmpty();
  }

  static boolean removesName(ActiveStatement writer) {
    TableWrite.Kind kind = writer.record.getWrite().getKind();
    return writer.record.hasWrite()
        && (kind == TableWrite.Kind.CREATE || kind == TableWrite.Kind.DROP);
  }

  static boolean readsOwnTable(ActiveStatement writer) {
    TableWrite write = writer.record.getWrite();
    return write.getChangesSelectedRows()
        || writer.record.getReadNamesList().contains(write.getName());
  }

  private static boolean isAppend(ActiveStatement writer, QuerySummary write) {
    CatalogChange change = write.getCatalogChange();
    return change.getIsInPlace() && !change.getIsBlindOverwrite() && !readsOwnTable(writer);
  }
}
