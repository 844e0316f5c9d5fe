package dev.waybill.coordinator.run;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
    return statement
        .run
        .streamChanges(getName())
        .filter(later ->
            later.index > statement.index && removesName(later) && !later.record.getKeepsExisting())
        .min(Comparator.comparingInt(later -> later.index))
        .map(removal ->
            removal.record.getSourceName().equals(getName())
                && new WriteTarget(removal, catalog).lacksCreation(creation))
        .orElse(
            entry == null
                || entry.getCreationTimeMillis() < creation.getSubmission().getTimeMillis());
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
        .filter(later -> {
          QuerySummary laterWrite = Objects.requireNonNull(later.lastCommit);
          return containsWrite(laterWrite)
              && !statement.record.getWrite().getKeepsRows()
              && !later.record.getWrite().getKeepsRows()
              && !(isAppend(statement, write) && isAppend(later, laterWrite));
        })
        .findFirst();
  }

  /** Returns the later committed modifications that read this table. */
  List<ActiveStatement> listLaterRowChanges() {
    return streamLaterWrites().filter(WriteTarget::readsOwnTable).toList();
  }

  /**
   * Returns whether {@code write} read its table, and a preceding overwrite has executed again
   * since.
   */
  boolean isOverwrittenSince(QuerySummary write) {
    return readsOwnTable(statement)
        && write.getCatalogChange().getIsInPlace()
        && statement.run.getWriters(getName()).stream()
            .takeWhile(writer -> writer.index < statement.index)
            .flatMap(writer -> Stream.ofNullable(writer.lastCommit))
            .map(QuerySummary::getCatalogChange)
            .anyMatch(change ->
                change.getIsBlindOverwrite()
                    && change.getBaseQueryId().equals(write.getCatalogChange().getBaseQueryId())
                    && change.getState().getSequenceNumber()
                        > write.getCatalogChange().getState().getSequenceNumber());
  }

  /**
   * Returns whether {@code write} may remove rows, and a preceding modification has executed again
   * since.
   */
  boolean missesRepeatedRows(QuerySummary write) {
    return (statement.record.getWrite().getChangesSelectedRows() || mayOmitRows(write))
        && statement.run.getWriters(getName()).stream()
            .takeWhile(writer -> writer.index < statement.index)
            .filter(writer -> !removesName(writer) && !writer.record.getWrite().getKeepsRows())
            .flatMap(writer -> Stream.ofNullable(writer.lastCommit))
            .anyMatch(commit ->
                commit.getSubmission().hasRepeatedWrite()
                    && getOrderKey(commit) > getOrderKey(write));
  }

  /** Returns whether no other statement of the run has changed the rows since {@code write}. */
  boolean isLatestWriteOfRun(QuerySummary write) {
    return listPrecedingRunKeysSince(write).isEmpty()
        && streamLaterWrites().allMatch(later -> later.record.getWrite().getKeepsRows());
  }

  /** Returns whether a later modification reads this table, also through created tables. */
  boolean isInputOfLaterModification() {
    Set<String> derivedNames = new HashSet<>(Set.of(getName()));
    List<ActiveStatement> statements = statement.run.statements;
    for (ActiveStatement later : statements.subList(statement.index + 1, statements.size())) {
      if (later.record.hasWrite()
          && !later.record.getWrite().getKeepsRows()
          && !Collections.disjoint(derivedNames, later.record.getReadNamesList())) {
        if (!removesName(later)) {
          return true;
        }
        derivedNames.add(later.record.getWrite().getName());
      }
    }
    return false;
  }

  boolean isQueryOfStatement(String queryId) {
    return IntStream.range(0, MAX_GENERATION_COUNT)
        .anyMatch(generation -> statement.deriveQueryId(generation).value().equals(queryId));
  }

  /** Returns the run keys of the preceding writers that have committed since {@code write}. */
  List<String> listPrecedingRunKeysSince(QuerySummary write) {
    return statement.run.getWriters(getName()).stream()
        .takeWhile(writer -> writer.index < statement.index)
        .filter(writer ->
            writer.lastCommit != null && getOrderKey(writer.lastCommit) > getOrderKey(write))
        .map(writer -> writer.record.getRunKey())
        .toList();
  }

  /**
   * Returns the preceding overwrites and row changes that have not executed again since {@code
   * write}.
   */
  Stream<ActiveStatement> streamPrecedingRemovals(QuerySummary write) {
    return statement.run.getWriters(getName()).stream()
        .takeWhile(writer -> writer.index < statement.index)
        .filter(writer ->
            writer.lastCommit != null
                && getOrderKey(writer.lastCommit) <= getOrderKey(write)
                && (removesRows(writer, writer.lastCommit)
                    || mayOmitRows(writer.lastCommit)
                    || (writer.lastCommit.hasCatalogChange()
                        && (isStagedRewrite(writer) || replacesTable(writer, writer.lastCommit)))));
  }

  /** Returns whether {@code writer} is a CREATE OR REPLACE, or creates the table after its DROP. */
  private boolean replacesTable(ActiveStatement writer, QuerySummary write) {
    return writer.record.getWrite().getKind() == TableWrite.Kind.CREATE
        && (write.getCatalogChange().getReplacesExisting()
            || statement.run.getWriters(getName()).stream()
                .takeWhile(earlier -> earlier.index < writer.index)
                .anyMatch(earlier -> earlier.record.getWrite().getKind() == TableWrite.Kind.DROP));
  }

  /**
   * Returns whether {@code writer} replaces this table by one that the run has computed from it.
   */
  private boolean isStagedRewrite(ActiveStatement writer) {
    if (writer.record.getWrite().getKind() != TableWrite.Kind.CREATE) {
      return false;
    }
    Set<String> inputNames = new HashSet<>(listInputNames(writer));
    for (ActiveStatement earlier : statement.run.statements.subList(0, writer.index).reversed()) {
      if (inputNames.contains(earlier.record.getWrite().getName())) {
        inputNames.addAll(listInputNames(earlier));
      }
    }
    return inputNames.contains(getName());
  }

  private static List<String> listInputNames(ActiveStatement writer) {
    String sourceName = writer.record.getSourceName();
    return sourceName.isEmpty() ? writer.record.getReadNamesList() : List.of(sourceName);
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

  private static long getOrderKey(QuerySummary write) {
    Submission submission = write.getSubmission();
    return submission.getOrderKey() > 0 ? submission.getOrderKey() : submission.getTimeMillis();
  }

  private static boolean removesName(ActiveStatement writer) {
    TableWrite.Kind kind = writer.record.getWrite().getKind();
    return writer.record.hasWrite()
        && (kind == TableWrite.Kind.CREATE || kind == TableWrite.Kind.DROP);
  }

  private static boolean readsOwnTable(ActiveStatement writer) {
    TableWrite write = writer.record.getWrite();
    return write.getChangesSelectedRows()
        || writer.record.getReadNamesList().contains(write.getName());
  }

  static boolean removesRows(ActiveStatement writer, QuerySummary write) {
    return writer.record.getWrite().getChangesSelectedRows()
        || write.getCatalogChange().getIsBlindOverwrite();
  }

  /** Before format version 4, a CREATE that read its table did not record which rows it kept. */
  static boolean mayOmitRows(QuerySummary write) {
    CatalogChange change = write.getCatalogChange();
    return change.hasKeepsAllRows()
        ? !change.getKeepsAllRows()
        : !change.getIsInPlace()
            && !change.getIsDrop()
            && !change.getBaseQueryId().isEmpty()
            && change.getSourceName().isEmpty();
  }

  static boolean isAppend(ActiveStatement writer, QuerySummary write) {
    CatalogChange change = write.getCatalogChange();
    return change.getIsInPlace() && !change.getIsBlindOverwrite() && !readsOwnTable(writer);
  }
}
