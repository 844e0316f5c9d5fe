package dev.waybill.coordinator.write;

import static dev.waybill.coordinator.write.SnapshotHistory.getSummary;
import static dev.waybill.coordinator.write.SnapshotHistory.isCompaction;
import static dev.waybill.coordinator.write.SnapshotHistory.listSnapshotsAfter;
import static dev.waybill.coordinator.write.SnapshotHistory.reachesCreation;
import static dev.waybill.coordinator.write.SnapshotHistory.reachesSnapshot;
import static dev.waybill.coordinator.write.SnapshotHistory.streamChangedFiles;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.RepeatedWrite;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.util.PartitionSet;
import org.jspecify.annotations.Nullable;

/** Refuses a repeated write that would discard a later write. */
public final class LaterWrites {
  /** The entry of a snapshot's summary that names the run id and statement. */
  static final String RUN_KEY_PROPERTY = "waybill.run-key";

  /** Distinguishes equal run ids of other users and clusters. */
  static final String RUN_OWNER_PROPERTY = "waybill.run-owner";

  /** The digests of the column names and values of an overwritten partition. */
  private static final String PARTITION_PROPERTY = "waybill.partition";

  private static final String MISSING_HISTORY_CAUSE =
      "the table no longer has the history since that write";

  private final Table table;
  private final Submission submission;
  private final RepeatedWrite repetition;
  private final @Nullable CatalogEntry entry;

  LaterWrites(Table table, Submission submission, @Nullable CatalogEntry entry) {
    this.table = table;
    this.submission = submission;
    this.entry = entry;
    repetition = submission.getRepeatedWrite();
  }

  public static LaterWrites of(
      TargetTable target, Submission submission, @Nullable CatalogEntry entry) {
    return new LaterWrites(new StagedTable(target, "").getTable(), submission, entry);
  }

  /** Names the run of {@code submission} in the summary of the new snapshot. */
  static void recordOwner(SnapshotUpdate<?> update, Submission submission) {
    if (!submission.getRunKey().isEmpty()) {
      update.set(RUN_KEY_PROPERTY, submission.getRunKey());
      update.set(RUN_OWNER_PROPERTY, submission.getRunOwnerId());
    }
  }

  /** Continues the series of the {@code previous} version if the same run wrote that. */
  static void recordSeries(TableState.Builder state, TableState previous, Submission submission) {
    String ownerId = submission.getRunOwnerId();
    if (!ownerId.isEmpty()) {
      state
          .setRunOwnerId(ownerId)
          .setWriteSeriesId(
              ownerId.equals(previous.getRunOwnerId())
                  ? previous.getWriteSeriesId()
                  : Version3Records.getCommitId(submission));
    }
  }

  /** Names the partition of a static overwrite, which its files do not show if it has none. */
  static void recordPartition(
      SnapshotUpdate<?> update, Submission submission, List<TableChange.PartitionValue> values) {
    if (!submission.getRunKey().isEmpty()) {
      update.set(
          PARTITION_PROPERTY, Joiner.on(',').withKeyValueSeparator('=').join(digestValues(values)));
    }
  }

  /** Throws if the external {@code table} has a write of the statement that the log has lost. */
  static void verifyFirstWrite(Table table, Submission submission) {
    if (submission.hasRepeatedWrite() || submission.getRunOwnerId().isEmpty()) {
      return;
    }
    for (Snapshot snapshot : listSnapshotsAfter(table, TableVersion.NO_SNAPSHOT_ID)) {
      if (submission.getRunOwnerId().equals(getSummary(snapshot).get(RUN_OWNER_PROPERTY))
          && submission.getRunKey().equals(getSummary(snapshot).get(RUN_KEY_PROPERTY))) {
        throw new WaybillException(
            ErrorCode.COMMIT_STATE_UNKNOWN,
            "Snapshot %d of %s is a write of this statement, but the store has no record of it, as after a restore. Use --keep-writes to accept that write, or another run id"
                .formatted(snapshot.snapshotId(), submission.getWrite().getName()));
      }
    }
  }

  /** Performs the checks that do not depend on the rows of {@code plan}. */
  static void verifyPlan(
      TableLoader tables,
      Submission submission,
      PlanRecord plan,
      @Nullable CatalogEntry entry,
      boolean followsRewrite) {
    TableChange change = PlanCodec.decodeChange(plan.getWrite().getChange().toByteArray());
    Supplier<Optional<LaterWrites>> current =
        () ->
            tables
                .loadTable(plan.getCatalogChange().getName(), entry)
                .map(target -> of(target, submission, entry));
    if (change instanceof TableChange.Overwrite(var values)) {
      current.get().ifPresent(writes -> writes.verifyOverwrite(values));
    } else if (change instanceof TableChange.ReplacePartitions) {
      // The new rows are unknown, so it assumes the partitions of the earlier write.
      current
          .get()
          .ifPresent(writes -> writes.verifyReplacedPartitions(writes.collectEarlierPartitions()));
    } else if (change instanceof TableChange.WriteDirectory directoryChange) {
      DirectoryCommit.verifyPlan(tables, submission, plan, directoryChange);
    } else if (change instanceof TableChange.Create
        && plan.getCatalogChange().getIsExternal()
        && !plan.getWrite().hasReadSnapshotId()) {
      current.get().ifPresent(LaterWrites::verifyTableRemoval);
    }
    verifyRewrite(tables, submission, plan, entry);
    // The replacement of a built-in table starts a new history.
    if (followsRewrite
        && !plan.getCatalogChange().getIsExternal()
        && !submission.getRepeatedWrite().getIsTableRecreated()
        && (change instanceof TableChange.Overwrite
            || change instanceof TableChange.ReplacePartitions)) {
      verifyOverwriteWithoutHistory(submission, entry);
    }
  }

  /** Throws if a repeated CREATE or DROP would remove a snapshot of another writer. */
  void verifyTableRemoval() {
    if (!submission.hasRepeatedWrite()) {
      return;
    }
    long earlierId = repetition.getSnapshotId();
    List<Snapshot> laterSnapshots = listSnapshotsAfter(table, earlierId);
    boolean hasEarlierWrite = reachesSnapshot(table, laterSnapshots, earlierId);
    if (table.currentSnapshot() == null
        || laterSnapshots.stream()
            .anyMatch(snapshot -> !MaintenanceSnapshots.keepsRows(snapshot) && !isOwn(snapshot))) {
      throw hasEarlierWrite || submission.getWrite().getKind() == TableWrite.Kind.MODIFY
          ? createError(submission, "another writer has since changed the table", false)
          : Catalog.createForeignTableError(submission.getWrite().getName());
    }
    // A built-in table's history also starts at a CREATE that copied other writers' rows.
    boolean mayStartHistory =
        submission.getWrite().getKind() != TableWrite.Kind.MODIFY
            || repetition.getIsTableRecreated();
    if (!hasEarlierWrite && !(reachesCreation(laterSnapshots) && mayStartHistory)) {
      throw createError(submission, MISSING_HISTORY_CAUSE, false);
    }
  }

  /**
   * Throws if a write since the earlier one has changed a partition that has all {@code values}.
   */
  void verifyOverwrite(List<TableChange.PartitionValue> values) {
    if (!submission.hasRepeatedWrite()) {
      return;
    }
    Expression filter = PartitionFilters.createFilter(values);
    verifyFiles(
        file -> {
          PartitionSpec spec = Objects.requireNonNull(table.specs().get(file.specId()));
          return new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(filter))
              .eval(file.partition());
        },
        repetition.getSnapshotId());
    verifyLaterOverwrites(digestValues(values));
  }

  /**
   * Verifies a dynamic overwrite. Each of its executions may replace other partitions, so it needs
   * the history since the first, and must replace every partition of the previous one.
   */
  void verifyReplacedPartitions(PartitionSet partitions) {
    if (!submission.hasRepeatedWrite()) {
      return;
    }
    verifyFiles(file -> partitions.contains(file.specId(), file.partition()), getFirstSnapshotId());
    if (exemptsOwnWrites()) {
      return;
    }
    PartitionSet earlierPartitions = collectEarlierPartitions();
    if (table.snapshot(repetition.getSnapshotId()) == null) {
      throw createError(submission, "the partitions of that write are no longer known", true);
    } else if (!partitions.containsAll(earlierPartitions)) {
      throw createError(submission, "it now has no rows for a partition that it wrote", true);
    } else if (partitions.size() > earlierPartitions.size()) {
      verifyLaterOverwrites(Map.of());
    }
  }

  private PartitionSet collectEarlierPartitions() {
    PartitionSet partitions = PartitionSet.create(table.specs());
    Stream.ofNullable(table.snapshot(repetition.getSnapshotId()))
        .flatMap(earlier -> streamChangedFiles(table, earlier))
        .forEach(file -> partitions.add(file.specId(), file.partition()));
    return partitions;
  }

  /**
   * Throws if a repeated CREATE that reads its table would replace another writer's later change.
   */
  static void verifyRewrite(
      TableLoader tables, Submission submission, PlanRecord plan, @Nullable CatalogEntry entry) {
    if (submission.hasRepeatedWrite()
        && submission.getWrite().getKind() == TableWrite.Kind.MODIFY
        && !hasNoForeignWrites(submission, entry)
        && !(entry != null && Version3Records.isOwnTableWithoutSnapshots(entry, submission))) {
      tables
          .loadTable(plan.getCatalogChange().getName(), entry)
          .ifPresent(target -> of(target, submission, entry).verifyTableRemoval());
    }
  }

  /**
   * Throws if a repeated DELETE, UPDATE or MERGE may change a row that another writer has written
   * since its first execution, or insert one that another writer has deleted.
   *
   * @param changedPaths the data files from which it deletes rows
   * @param insertedFiles its new data files, or none if it inserts no row
   */
  void verifyRowChanges(Set<String> changedPaths, List<DataFile> insertedFiles) {
    if (submission.hasRepeatedWrite() && !(changedPaths.isEmpty() && insertedFiles.isEmpty())) {
      verifyForeignChanges(
          "would",
          changedPaths::contains,
          foreign -> insertedFiles.stream().anyMatch(foreign::mayHaveDeletedRowsOf));
    }
  }

  /**
   * Throws if {@link #verifyRowChanges} may throw for a statement that changes rows only in the
   * files at the normalized {@code changeableUris}, or in any file if that is null.
   */
  public void verifyPossibleRowChanges(
      TargetTable target, @Nullable Set<String> changeableUris, boolean mayInsertRows) {
    if (mayInsertRows || !Set.of().equals(changeableUris)) {
      verifyForeignChanges(
          "may",
          path ->
              changeableUris == null
                  || changeableUris.contains(ObjectStores.open(target.resolvePath(path)).getUri()),
          foreign -> mayInsertRows && foreign.mayHaveDeletedRows());
    }
  }

  private void verifyForeignChanges(
      String modalVerb,
      Predicate<String> isChangedPath,
      Predicate<ForeignChanges> restoresDeletedRows) {
    if (hasNoForeignWrites(submission, entry)) {
      return;
    }
    List<Snapshot> laterSnapshots = listSnapshotsAfter(table, getFirstSnapshotId());
    var foreign = new ForeignChanges(table);
    for (Snapshot snapshot : laterSnapshots.reversed()) {
      if (isCompaction(snapshot) || isOwn(snapshot)) {
        foreign.addCopy(snapshot, isSharedRewrite(snapshot));
      } else {
        foreign.addWrite(snapshot);
      }
    }
    if (foreign.streamPaths().anyMatch(isChangedPath)) {
      throw createError(
          submission,
          "it %s change rows in a file with another writer's later rows".formatted(modalVerb),
          false);
    } else if (restoresDeletedRows.test(foreign)) {
      throw createError(
          submission, "it may insert rows that another writer has since deleted", false);
    } else if (!repetition.getIsTableRecreated()
        && !reachesSnapshot(table, laterSnapshots, getFirstSnapshotId())
        && !reachesCreation(laterSnapshots)) {
      throw createError(submission, MISSING_HISTORY_CAUSE, false);
    }
  }

  /** Returns whether {@code snapshot} copied a built-in table that several runs have written. */
  private boolean isSharedRewrite(Snapshot snapshot) {
    return snapshot.parentId() == null
        && entry != null
        && entry.hasTable()
        && entry.getSpansRuns()
        && !entry.getOriginRunKey().equals(getSummary(snapshot).get(RUN_KEY_PROPERTY));
  }

  /** Returns whether only this run has written {@code entry} since the statement's first write. */
  private static boolean hasNoForeignWrites(Submission submission, @Nullable CatalogEntry entry) {
    String seriesId = submission.getRepeatedWrite().getWriteSeriesId();
    return entry != null
        && entry.hasTable()
        && (Catalog.isWrittenOnlyByRun(
                entry, submission.getRunKey(), Principal.decodeName(submission.getPrincipal()))
            || (!seriesId.isEmpty() && seriesId.equals(entry.getState().getWriteSeriesId())));
  }

  /** Without its history, any later write to the table may have changed the overwritten rows. */
  private static void verifyOverwriteWithoutHistory(
      Submission submission, @Nullable CatalogEntry entry) {
    boolean isOnlyWriter = hasNoForeignWrites(submission, entry);
    if (!isOnlyWriter || !submission.getRepeatedWrite().getDiscardsOwnWrites()) {
      throw createError(submission, MISSING_HISTORY_CAUSE, isOnlyWriter);
    }
  }

  /**
   * A later overwrite or TRUNCATE of the run that changed no file may have removed the new rows,
   * unless its partition differs in one of {@code valuesByColumn}.
   */
  private void verifyLaterOverwrites(Map<String, String> valuesByColumn) {
    if (exemptsOwnWrites()) {
      return;
    }
    for (Snapshot snapshot : listSnapshotsAfter(table, repetition.getSnapshotId())) {
      String partition = getSummary(snapshot).get(PARTITION_PROPERTY);
      if (partition != null
          && isOwn(snapshot)
          && !isPrecedingWrite(snapshot)
          && streamChangedFiles(table, snapshot).findAny().isEmpty()
          && Maps.difference(
                  valuesByColumn,
                  Splitter.on(',').omitEmptyStrings().withKeyValueSeparator('=').split(partition))
              .entriesDiffering()
              .isEmpty()) {
        throw createError(
            submission, "a later statement of this run may replace its new rows", true);
      }
    }
  }

  private static Map<String, String> digestValues(List<TableChange.PartitionValue> values) {
    Map<String, String> digests = new TreeMap<>();
    for (TableChange.PartitionValue value : values) {
      digests.put(
          IdDigests.deriveId(List.of(value.columnName())),
          IdDigests.deriveId(List.of(PartitionFilters.createFilter(List.of(value)).toString())));
    }
    return digests;
  }

  private void verifyFiles(Predicate<ContentFile<?>> isReplaced, long requiredId) {
    boolean exemptsOwnWrites = exemptsOwnWrites();
    for (Snapshot snapshot : listSnapshotsAfter(table, getFirstSnapshotId())) {
      exemptsOwnWrites |= (snapshot.snapshotId() == repetition.getSnapshotId());
      boolean isOwn = isOwn(snapshot);
      if (!isCompaction(snapshot)
          && !(isOwn && (exemptsOwnWrites || isPrecedingWrite(snapshot)))
          && streamChangedFiles(table, snapshot).anyMatch(isReplaced)) {
        throw createError(
            submission,
            isOwn
                ? "a later statement of this run has changed the same rows"
                : "another writer has since changed the same rows",
            isOwn);
      }
    }
    List<Snapshot> laterSnapshots = listSnapshotsAfter(table, requiredId);
    if (!reachesSnapshot(table, laterSnapshots, requiredId)
        && !(repetition.getIsTableRecreated() && reachesCreation(laterSnapshots))) {
      verifyOverwriteWithoutHistory(submission, entry);
    }
  }

  private boolean exemptsOwnWrites() {
    return repetition.getDiscardsOwnWrites() || repetition.getIsTableRecreated();
  }

  private boolean isPrecedingWrite(Snapshot snapshot) {
    return repetition
        .getPrecedingRunKeysList()
        .contains(getSummary(snapshot).getOrDefault(RUN_KEY_PROPERTY, ""));
  }

  private long getFirstSnapshotId() {
    return repetition.hasFirstSnapshotId()
        ? repetition.getFirstSnapshotId()
        : repetition.getSnapshotId();
  }

  /** Snapshots and submissions before log format 4 have only a run key. */
  private boolean isOwn(Snapshot snapshot) {
    Map<String, String> summary = getSummary(snapshot);
    String ownerId = summary.getOrDefault(RUN_OWNER_PROPERTY, "");
    return ownerId.isEmpty() || Version3Records.lacksOwner(submission)
        ? RunId.isSameRun(submission.getRunKey(), summary.getOrDefault(RUN_KEY_PROPERTY, ""))
        : ownerId.equals(submission.getRunOwnerId());
  }

  private static WaybillException createError(
      Submission submission, String cause, boolean allowsRerun) {
    return new WaybillException(
        ErrorCode.WRITE_ALREADY_COMMITTED,
        "This run already committed the statement, and %s. Use --keep-writes to accept the earlier write; --rerun %s %s"
            .formatted(
                cause,
                submission.getName(),
                allowsRerun
                    ? "writes it nevertheless"
                    : "cannot discard another run's writes, but another run id can. That repeats every statement, also the committed appends"));
  }
}
