package dev.waybill.coordinator.run;

import com.google.common.collect.Maps;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.migration.Version3InputIds;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.InputContentIds;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.run.InputComparison.Difference;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.write.MaintenanceSnapshots.Effect;
import dev.waybill.sql.dependency.DependencySharing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Determines the current inputs of a statement. Futures complete on the scheduler's thread. */
final class InputComparer {
  private final RunContext context;
  private final QueryRunner queries;
  private final ActiveStatement statement;
  private final InputVersions versions;
  private final SupersededInputs superseded;
  private final List<QuerySummary> committedQueries;
  private final Map<String, Difference> maintenanceEffects = new HashMap<>();

  InputComparer(
      RunContext context,
      QueryRunner queries,
      ActiveStatement statement,
      InputVersions versions,
      List<QuerySummary> committedQueries) {
    this.context = context;
    this.queries = queries;
    this.statement = statement;
    this.versions = versions;
    this.committedQueries = committedQueries;
    superseded = SupersededInputs.findInputs(statement, versions, context.state().getCatalog());
  }

  /** Returns a comparison that finds no differences, for a statement without earlier inputs. */
  InputComparison skipPlanning() {
    return new InputComparison(versions, superseded, null, null, Map.of(), Map.of());
  }

  /** Plans an admitted statement, if possible so that its query can take the plan. */
  CompletableFuture<InputComparison> compareAtAdmission() {
    Catalog catalog = versions.createCatalog(context.state());
    return comparePlan(
            restoreTarget(catalog)
                .map(this::planStatement)
                .orElseGet(() -> statement.run.planner.preparePlan(statement)))
        .thenCompose(this::removeChangingTables)
        .thenCompose(inputs -> compareRows(inputs, List.of()));
  }

  /**
   * Marks the inputs whose files differ from those of the committed write, but whose {@linkplain
   * InputRowDigests rows} do not.
   *
   * @param writers the preceding writes that are expected to execute first
   */
  CompletableFuture<InputComparison> compareRows(
      InputComparison inputs, List<ActiveStatement> writers) {
    PlanRecord plan = inputs.plan();
    if (plan == null
        || !plan.hasWrite()
        || committedQueries.isEmpty()
        || !RunRecords.hasSameText(committedQueries.getFirst().getSubmission(), statement)) {
      return CompletableFuture.completedFuture(inputs);
    }
    QuerySummary write = committedQueries.getFirst();
    Map<String, Difference> differences = inputs.compareInputs(write);
    Map<String, String> earlierIds =
        Maps.filterKeys(
            write.getContentIdsByInputMap(),
            name ->
                differences.getOrDefault(name, Difference.CLOCK) != Difference.CLOCK
                    && plan.containsContentIdsByInput(name)
                    && !inputs.isPendingOrMissing(name));
    InputRowDigests digests = statement.run.rowDigests;
    return digests
        .readDigests(statement, earlierIds)
        .thenCompose(earlier ->
            digests
                .computeDigests(
                    statement,
                    Maps.filterKeys(plan.getContentIdsByInputMap(), earlier::containsKey),
                    () -> assumeWriters(writers))
                .thenApply(current -> inputs.withRowDigests(write, earlier, current)));
  }

  /** Stores the row digests of the current inputs under {@code inputIds}. */
  CompletableFuture<?> computeRowDigests(Map<String, String> inputIds) {
    return statement.run.rowDigests.computeDigests(
        statement, inputIds, () -> assumeWriters(List.of()));
  }

  /**
   * The statement does not depend on the writers of a table that it read through a view that the
   * run has since replaced or swapped. It cannot use such a table while that changes.
   */
  private CompletableFuture<InputComparison> removeChangingTables(InputComparison inputs) {
    Set<String> changingNames = new TreeSet<>();
    return CompletableFuture.allOf(
            committedQueries.stream()
                .filter(query -> RunRecords.hasSameText(query.getSubmission(), statement))
                .limit(readsRenamedOrMissingName() ? 1 : 0)
                .flatMap(query -> query.getContentIdsByInputMap().keySet().stream())
                .filter(name -> !versions.versionsByName().containsKey(name))
                .flatMap(name -> statement.run.getWriters(name).stream())
                .map(writer -> {
                  RepetitionPreview preview =
                      RepetitionPreview.getOrStart(context, queries, writer);
                  return preview.completion.thenRun(() -> {
                    if (preview.expectsChange(writer)) {
                      changingNames.add(writer.record.getWrite().getName());
                    }
                  });
                })
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> changingNames.isEmpty() ? inputs : inputs.withoutInputs(changingNames));
  }

  private boolean readsRenamedOrMissingName() {
    return !superseded.missingNames().isEmpty()
        || statement
            .streamDependencies()
            .anyMatch(dependency -> !dependency.record.getSourceName().isEmpty());
  }

  /** Plans a statement whose dependencies may be unfinished. */
  CompletableFuture<InputComparison> compareInAdvance() {
    Catalog catalog = versions.createCatalog(context.state());
    return comparePlan(planStatement(restoreTarget(catalog).orElse(catalog)));
  }

  /**
   * Plans a statement as if {@code writers} had created empty tables. It compares no input, and
   * completes with nothing if planning fails or the statement starts meanwhile.
   */
  CompletableFuture<Optional<PlanRecord>> planAfterWriters(List<ActiveStatement> writers) {
    return statement
        .run
        .planner
        .planWithPermit(
            statement,
            () -> assumeWriters(writers).thenComposeAsync(this::planStatement, context.eventLoop()))
        .handleAsync(
            (plan, _) -> Optional.ofNullable(plan).map(ExecutablePlan::record), context.eventLoop())
        .applyToEither(statement.started.thenApply(_ -> Optional.empty()), plan -> plan);
  }

  /** Verifies {@code submission} on its current target, whatever {@code writers} will write. */
  CompletableFuture<?> verifyPossibleRowChanges(
      Submission submission, List<ActiveStatement> writers) {
    String name = submission.getWrite().getName();
    CatalogEntry target = context.state().getCatalog().entries().get(name);
    return assumeWriters(writers)
        .thenComposeAsync(
            catalog ->
                statement.run.planner.runPlanner(
                    statement,
                    statement.record.getReadNamesList(),
                    snapshots -> {
                      context
                          .planner()
                          .verifyPossibleRowChanges(
                              submission, snapshots, catalog.withEntry(name, target));
                      return catalog;
                    }),
            context.eventLoop());
  }

  private CompletableFuture<Catalog> assumeWriters(List<ActiveStatement> writers) {
    Catalog initialCatalog = versions.createCatalog(context.state());
    return statement.run.planner.runPlanner(
        statement,
        writers.stream()
            .flatMap(writer -> writer.record.getReadNamesList().stream())
            .distinct()
            .toList(),
        snapshots -> {
          Catalog catalog = initialCatalog;
          for (ActiveStatement writer : writers) {
            catalog = context.planner().assumeStatement(writer.submission, snapshots, catalog);
          }
          return catalog;
        });
  }

  /**
   * Returns a catalog in which the committed write can be planned as before, if its name is now
   * taken or its table was renamed.
   */
  private Optional<Catalog> restoreTarget(Catalog catalog) {
    if (committedQueries.isEmpty()
        || !committedQueries.getFirst().hasCatalogChange()
        || !RunRecords.hasSameText(committedQueries.getFirst().getSubmission(), statement)) {
      return Optional.empty();
    }
    QuerySummary write = committedQueries.getFirst();
    CatalogChange change = write.getCatalogChange();
    String name = change.getName();
    if (change.getIsInPlace()) {
      return catalog
          .findEntryCreatedBy(Catalog.getCreatorId(write))
          .filter(entry -> !entry.getName().equals(name))
          .map(entry -> catalog.withEntry(name, entry.toBuilder().setName(name).build()));
    } else if (!change.getBaseQueryId().isEmpty() || !catalog.entries().containsKey(name)) {
      return Optional.empty();
    }
    // A statement may replace the external table that only its run has written.
    return Optional.of(
        change.getIsExternal() ? catalog.applyChange(write) : catalog.withEntry(name, null));
  }

  private CompletableFuture<ExecutablePlan> planStatement(Catalog catalog) {
    return statement.run.planner.planQuery(statement, catalog, List.of(), DependencySharing.NONE);
  }

  /** Fails if planning may succeed later. */
  private CompletableFuture<InputComparison> comparePlan(CompletableFuture<ExecutablePlan> plan) {
    return plan.handleAsync(
            (_, failure) -> Optional.ofNullable(failure).map(WaybillException::from),
            context.eventLoop())
        .thenCompose(failure -> {
          if (failure.isEmpty()) {
            return addTableIds(plan.resultNow().record().toBuilder().clearPlan().build(), null);
          }
          ErrorCode code = failure.get().getCode();
          boolean canExecute = !statement.record.hasWrite() && skipPlanning().isReadable();
          if (canExecute ? code == ErrorCode.STORE_UNAVAILABLE : code.isRetryable()) {
            throw failure.get();
          }
          return addTableIds(null, failure.get());
        });
  }

  private CompletableFuture<InputComparison> addTableIds(
      @Nullable PlanRecord plan, @Nullable WaybillException error) {
    List<String> names =
        committedQueries.stream()
            .flatMap(query -> query.getContentIdsByInputMap().keySet().stream())
            .filter(name ->
                plan == null
                    || !plan.containsContentIdsByInput(name)
                    || lacksTableId(name)
                    || mayBeMaintained(name, plan))
            .filter(name -> !superseded.isMissing(name))
            .distinct()
            .toList();
    if (names.isEmpty() || statement.phase == ActiveStatement.Phase.FINISHED) {
      return CompletableFuture.completedFuture(
          new InputComparison(versions, superseded, plan, error, Map.of(), Map.of()));
    }
    SourceSnapshots sources = statement.run.planner.getSnapshots();
    Catalog catalog = versions.createCatalog(context.state());
    return sources
        .resolveTables(names)
        .thenApplyAsync(_ -> computeTableIds(names, plan, catalog, sources), context.plannerPool())
        .whenCompleteAsync((_, _) -> {}, context.eventLoop())
        .thenApply(tableIds ->
            new InputComparison(versions, superseded, plan, error, tableIds, maintenanceEffects));
  }

  /** Returns whether a write reads another version of a table. */
  private boolean mayBeMaintained(String name, PlanRecord plan) {
    return committedQueries.getFirst().hasCatalogChange()
        && (context.state().getCatalog().entries().containsKey(name)
            || !findSnapshotId(name, plan).isEmpty())
        && !InputIdentity.areEquivalent(
            committedQueries.getFirst().getContentIdsByInputOrDefault(name, ""),
            plan.getContentIdsByInputOrThrow(name));
  }

  private static String findSnapshotId(String name, @Nullable PlanRecord plan) {
    return plan == null
        ? ""
        : InputIdentity.parseText(plan.getContentIdsByInputOrDefault(name, "")).snapshotId();
  }

  private boolean lacksTableId(String name) {
    return statement.record.hasWrite()
        && Version3Records.lacksOwner(committedQueries.getFirst().getSubmission())
        && committedQueries.getFirst().containsContentIdsByInput(name);
  }

  /** Omits the tables that cannot be read. It may block. */
  private Map<String, String> computeTableIds(
      List<String> names, @Nullable PlanRecord plan, Catalog catalog, SourceSnapshots sources) {
    Map<String, String> tableIds = new HashMap<>();
    for (String name : names) {
      try {
        InputContentIds.findTableId(name, statement.submission, catalog, sources.snapshotSet)
            .map(tableId -> ignoreMaintenance(findVersion(name, tableId, plan, catalog), tableId))
            .ifPresent(tableId -> tableIds.put(name, translateTableId(name, tableId)));
      } catch (WaybillException e) {
        if (e.getCode().isRetryable()) {
          throw e;
        }
      }
    }
    return tableIds;
  }

  /**
   * Returns an entry with the snapshot that has {@code tableId}, also if another engine wrote it.
   */
  private static @Nullable CatalogEntry findVersion(
      String name, String tableId, @Nullable PlanRecord plan, Catalog catalog) {
    CatalogEntry.Builder entry =
        catalog.entries().getOrDefault(name, CatalogEntry.getDefaultInstance()).toBuilder()
            .setName(name);
    String snapshotId = findSnapshotId(name, plan);
    if (!snapshotId.isEmpty()) {
      entry.getStateBuilder().setSnapshotId(Long.parseLong(snapshotId));
    } else if (!tableId.equals(
        InputContentIds.computeVersionId(entry.build(), entry.getState().getSnapshotId()))) {
      return null;
    }
    return entry.build();
  }

  /**
   * Returns the id of the version that a write read if {@code entry} still has its rows, and
   * otherwise {@code tableId}.
   */
  private String ignoreMaintenance(@Nullable CatalogEntry entry, String tableId) {
    if (entry == null || !committedQueries.getFirst().hasCatalogChange()) {
      return tableId;
    }
    InputIdentity earlier =
        InputIdentity.parseText(
            committedQueries.getFirst().getContentIdsByInputOrDefault(entry.getName(), ""));
    boolean lacksVersion =
        Version3InputIds.lacksTableId(earlier) && !WriteTarget.removesName(statement);
    Effect effect =
        context
            .planner()
            .findChangeSince(
                statement.submission,
                entry,
                snapshotId ->
                    lacksVersion
                        || earlier.snapshotId().equals(Long.toString(snapshotId))
                        || earlier.hasTableId(InputContentIds.computeVersionId(entry, snapshotId)));
    if (effect == Effect.OTHER_ROWS || earlier.hasTableId(tableId)) {
      return tableId;
    } else if (effect == Effect.UNKNOWN || lacksVersion) {
      // A CREATE can repeat without adding rows twice.
      if (!WriteTarget.removesName(statement)) {
        maintenanceEffects.put(entry.getName(), Difference.UNKNOWN);
      }
      return tableId;
    } else if (effect == Effect.OTHER_COLUMNS && WriteTarget.removesName(statement)) {
      maintenanceEffects.put(entry.getName(), Difference.CLOCK);
    }
    return Version3InputIds.lacksTableId(earlier) ? earlier.selectionId() : earlier.tableId();
  }

  private String translateTableId(String name, String tableId) {
    return Version3InputIds.translateTableId(
        committedQueries.getFirst(),
        name,
        tableId,
        id -> context.archive().readRun(id).map(run -> run.getTables().get(name)));
  }
}
