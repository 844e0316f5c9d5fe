package dev.waybill.coordinator.run;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.run.ActiveStatement.Phase;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.ClockKeys;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link RepetitionRules} for all statements that dependencies connect, before any of
 * them repeats a write. A refusal then leaves their tables unchanged.
 *
 * <p>The readers of a changed write count as changed. If a CREATE would undo a write that cannot
 * execute again, the evaluation starts over with that CREATE retained. It assumes the {@linkplain
 * RerunKeys key} of the latest rerun, and starts over with a new one if a named write has changed.
 * Nothing is logged: a later leader evaluates the statements that are still unfinished.
 */
final class RepetitionPreview {
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final RunContext context;
  private final QueryRunner queries;

  /** The statements in the order of the run. */
  private final List<ActiveStatement> statements;

  /** For each retained CREATE, a write that it would undo. */
  private final Map<ActiveStatement, ActiveStatement> unrepeatableWrites = new HashMap<>();

  private final Map<ActiveStatement, InputComparison> comparisons = new HashMap<>();
  private final Map<ActiveStatement, WaybillException> refusals = new LinkedHashMap<>();

  /** What the dependents of each statement that is expected to succeed will read. */
  private final Map<ActiveStatement, CatalogVersion> expectedVersions = new HashMap<>();

  private final Map<String, Optional<CatalogEntry>> expectedEntries = new HashMap<>();
  private final Map<String, ActiveStatement> repeatedCreations = new HashMap<>();

  /** The names that a CREATE is expected to compute from their current tables. */
  private final Set<String> rewrittenNames = new HashSet<>();

  /** The statements that will modify a table again that keeps their earlier write. */
  private final List<ActiveStatement> repeatedModifications = new ArrayList<>();

  /** The checks of the repeated row changes, which matter only beside such a modification. */
  private final Map<ActiveStatement, RepetitionCheck> rowChanges = new LinkedHashMap<>();

  /**
   * Whether the latest rerun committed some writes before the commit of another was refused. A new
   * rerun would add their rows again and end in the same way, so that one must be completed first.
   */
  private boolean hasRefusedCommit;

  /** Whether the evaluation has found that the named files must execute from their beginning. */
  private boolean requiresNewRerun;

  private RepetitionPreview(RunContext context, QueryRunner queries, ActiveStatement member) {
    this.context = context;
    this.queries = queries;
    statements = listConnectedStatements(member);
  }

  /**
   * Returns the preview of the statements that are connected to {@code member}, and starts it once.
   */
  static RepetitionPreview getOrStart(
      RunContext context, QueryRunner queries, ActiveStatement member) {
    if (member.preview != null && !member.preview.completion.isCompletedExceptionally()) {
      return member.preview;
    }
    var preview = new RepetitionPreview(context, queries, member);
    preview.statements.forEach(statement -> statement.preview = preview);
    context.addCallbacks(
        preview.chooseRerunKey(),
        _ -> preview.startEvaluation(),
        preview.completion::completeExceptionally);
    return preview;
  }

  /**
   * Returns whether {@code writer} has executed, is executing, or is expected to commit other rows.
   */
  boolean expectsChange(ActiveStatement writer) {
    boolean hasStarted = writer.phase == Phase.RUNNING;
    return (writer.outcome != null
            && !writer.outcome.getIsReused()
            && !writer.outcome.getIsSkipped())
        || findExpectedVersion(writer)
            .filter(hasStarted ? PendingVersions::isPending : PendingVersions::isChanged)
            .isPresent();
  }

  private CompletableFuture<Void> chooseRerunKey() {
    List<CompletableFuture<StatementHistory.Queries>> lookups =
        statements.stream().filter(ActiveStatement::isInNamedFile).map(this::findHistory).toList();
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          List<StatementHistory.Queries> histories =
              lookups.stream().map(CompletableFuture::resultNow).toList();
          long key = RerunKeys.findLatestKey(histories);
          assignRerunKey(key);
          hasRefusedCommit =
              key != 0 && histories.stream().anyMatch(history -> history.refusedRerunKey() == key);
          requiresNewRerun =
              key == 0 || (allowsNewRerun() && RerunKeys.hasSkippedWrite(statements));
        });
  }

  private boolean allowsNewRerun() {
    return !hasRefusedCommit && !RerunKeys.isKeyInUse(statements);
  }

  private CompletableFuture<StatementHistory.Queries> findHistory(ActiveStatement statement) {
    return statement
        .run
        .commits
        .loadCommits(context, queries, statement)
        .thenCompose(_ -> new StatementHistory(context.state(), queries, statement).findQueries());
  }

  private void assignRerunKey(long key) {
    statements.stream()
        .filter(statement -> statement.record.getRerun() != RunStatement.Rerun.NOT_REQUESTED)
        .forEach(statement -> statement.rerunKey = key);
  }

  private void startEvaluation() {
    if (requiresNewRerun) {
      requiresNewRerun = false;
      assignRerunKey(Version3Records.getOrderKey(statements.getFirst().run.logged.getRecord()));
      comparisons.clear();
      unrepeatableWrites.clear();
    }
    refusals.clear();
    expectedVersions.clear();
    expectedEntries.clear();
    repeatedCreations.clear();
    rewrittenNames.clear();
    repeatedModifications.clear();
    rowChanges.clear();
    evaluateStatements(0, unrepeatableWrites.size());
  }

  /** Returns the errors of the refused statements, once {@link #completion} is done. */
  Map<ActiveStatement, WaybillException> getRefusals() {
    return refusals;
  }

  @Nullable ActiveStatement findUnrepeatableWrite(ActiveStatement creation) {
    return unrepeatableWrites.get(creation);
  }

  private void evaluateStatements(int position, int initialRetainedCount) {
    if (requiresNewRerun) {
      startEvaluation();
    } else if (position < statements.size()) {
      context.addCallbacks(
          evaluateStatement(statements.get(position)),
          _ -> evaluateStatements(position + 1, initialRetainedCount),
          error -> {
            ActiveStatement statement = statements.get(position);
            boolean _ = statement.run.planner.refreshInput(statement, error);
            completion.completeExceptionally(error);
          });
    } else if (unrepeatableWrites.size() > initialRetainedCount) {
      startEvaluation();
    } else {
      comparisons.clear();
      context.addCallbacks(
          verifyRowChanges(), completion::complete, completion::completeExceptionally);
    }
  }

  /**
   * Refuses each DELETE, UPDATE and MERGE whose commit may be refused after a modification that
   * does not wait for it has committed.
   */
  private CompletableFuture<Void> verifyRowChanges() {
    CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
    for (Map.Entry<ActiveStatement, RepetitionCheck> change : rowChanges.entrySet()) {
      ActiveStatement statement = change.getKey();
      if (refusals.isEmpty()
          && !collectStatements(statement, later -> later.dependents.stream())
              .containsAll(repeatedModifications)) {
        checks =
            checks.thenCompose(
                _ -> recordRefusal(statement, change.getValue().verifyPossibleRowChanges()));
      }
    }
    rowChanges.clear();
    return checks;
  }

  private CompletableFuture<?> evaluateStatement(ActiveStatement statement) {
    return statement
        .run
        .commits
        .loadCommits(context, queries, statement)
        .thenCompose(_ ->
            isUndecided(statement)
                ? compareInputs(statement).thenCompose(inputs -> decideStatement(statement, inputs))
                : CompletableFuture.completedFuture(null));
  }

  /** Returns false after recording the effect of a statement that has started or never will. */
  private boolean isUndecided(ActiveStatement statement) {
    if (statement.outcome != null) {
      if (statement.outcome.hasFailure()) {
        WaybillException error =
            QueryRecords.decodeFailure(statement.outcome.getFailure()).toException();
        if (statement.isRefused || error.getCode() == ErrorCode.WRITE_ALREADY_COMMITTED) {
          refusals.put(statement, error);
        }
      } else {
        expectedEntries.remove(statement.record.getWrite().getName());
        expectedEntries.remove(statement.record.getSourceName());
        expectedVersions.put(
            statement,
            Objects.requireNonNullElse(
                statement.writtenVersion, CatalogVersion.getDefaultInstance()));
      }
      return false;
    } else if (statement.phase == Phase.RUNNING) {
      expectExecution(statement, /* isChanged= */ false, "");
      return false;
    }
    return !statement.record.hasFailure()
        && statement.streamDependencies().allMatch(expectedVersions::containsKey);
  }

  /** Plans only what may be refused, and only a text that has been planned before. */
  private CompletableFuture<InputComparison> compareInputs(ActiveStatement statement) {
    InputVersions versions = InputVersions.of(statement, this::findExpectedVersion);
    InputComparison previous = comparisons.get(statement);
    if (previous != null && previous.versions().equals(versions)) {
      return CompletableFuture.completedFuture(previous);
    }
    return findCommittedQueries(statement, versions)
        .thenCompose(committed -> {
          var comparer = new InputComparer(context, queries, statement, versions, committed);
          return statement.outcome == null
                  && statement.requiresComparison(committed)
                  && committed.stream()
                      .anyMatch(query -> RunRecords.hasSameText(query.getSubmission(), statement))
              ? comparer
                  .compareInAdvance()
                  .thenCompose(inputs -> compareBesidePendingInputs(statement, inputs, committed))
                  .thenCompose(
                      inputs -> comparer.compareRows(inputs, listPendingWriters(statement)))
              : CompletableFuture.completedFuture(comparer.skipPlanning());
        });
  }

  /** Whether a named write has changed must be known before its staging tables exist again. */
  private CompletableFuture<InputComparison> compareBesidePendingInputs(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    return statement.isInNamedFile() && inputs.planningError() != null && inputs.hasPendingInput()
        ? createComparer(statement, inputs, committed)
            .planAfterWriters(listPendingWriters(statement))
            .thenApply(plan -> plan.map(inputs::withPlan).orElse(inputs))
        : CompletableFuture.completedFuture(inputs);
  }

  /**
   * Outside a named file, a query whose inputs are readable is never refused, so its results do not
   * matter.
   */
  private CompletableFuture<List<QuerySummary>> findCommittedQueries(
      ActiveStatement statement, InputVersions versions) {
    if (statement.record.hasWrite()
        || (!statement.isInNamedFile()
            && SupersededInputs.findInputs(statement, versions, context.state().getCatalog())
                .listNames()
                .isEmpty())) {
      return CompletableFuture.completedFuture(Stream.ofNullable(statement.lastCommit).toList());
    }
    return new StatementHistory(context.state(), queries, statement)
        .findQueries()
        .thenApply(StatementHistory.Queries::committedQueries);
  }

  private CompletableFuture<Void> decideStatement(
      ActiveStatement statement, InputComparison inputs) {
    comparisons.put(statement, inputs);
    return findCommittedQueries(statement, inputs.versions())
        .thenCompose(committed ->
            isUndecided(statement)
                ? applyRules(statement, inputs, committed)
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> applyRules(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    Catalog catalog = context.state().getCatalog();
    var target = new WriteTarget(statement, catalog, this::findExpectedEntry);
    ActiveStatement creation = repeatedCreations.get(target.getName());
    var rules =
        new RepetitionRules(statement, inputs, target, catalog, unrepeatableWrites.get(statement));
    if (!committed.isEmpty()
        && rules.requiresNewRerun(committed.getFirst())
        && statement.rerunKey != Version3Records.getOrderKey(statement.run.logged.getRecord())
        && allowsNewRerun()) {
      requiresNewRerun = true;
      return CompletableFuture.completedFuture(null);
    }
    switch (rules.decideRepetition(committed)) {
      case RepetitionRules.Refuse(var error) -> {
        refusals.put(statement, error);
        if (creation != null && !committed.isEmpty() && !inputs.isReadable()) {
          unrepeatableWrites.putIfAbsent(creation, statement);
        }
      }
      case RepetitionRules.Reuse reuse -> {
        CatalogVersion previous = findPreviousVersion(statement);
        StatementOutcome outcome =
            WrittenVersions.createReusedOutcome(statement, reuse.summary(), catalog, previous)
                .build();
        expectedVersions.put(statement, WrittenVersions.selectVersion(outcome, previous));
      }
      case RepetitionRules.Execute(var repetition, var isChanged) -> {
        boolean hasCurrentTable = !expectedEntries.containsKey(target.getName());
        boolean followsRewrite = rewrittenNames.contains(target.getName());
        if (repetition == null) {
          expectExecution(statement, !target.isRemovedByStatement(), "");
        } else {
          // A second execution of a modification gives its table another content id.
          expectWrite(
              statement,
              isChanged
                  || !(repetition.getIsTableRecreated() || WriteTarget.removesName(statement)),
              ClockKeys.advanceKey(
                  Catalog.findWrittenContentId(committed.getFirst()), repetition.getClockKey()));
          if (statement.record.getWrite().getKind() == TableWrite.Kind.CREATE) {
            repeatedCreations.putIfAbsent(target.getName(), statement);
          }
          if (!repetition.getIsTableRecreated()
              && !WriteTarget.removesName(statement)
              && statement.record.getSourceName().isEmpty()) {
            repeatedModifications.add(statement);
          }
          if (hasCurrentTable) {
            var check =
                new RepetitionCheck(
                    context,
                    queries,
                    statement,
                    createComparer(statement, inputs, committed),
                    listPendingWriters(statement),
                    repetition);
            if (statement.record.getWrite().getChangesSelectedRows()) {
              rowChanges.put(statement, check);
            }
            return recordRefusal(statement, check.verifyPlan(inputs, followsRewrite));
          }
        }
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  private InputComparer createComparer(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    return new InputComparer(context, queries, statement, inputs.versions(), committed);
  }

  private List<ActiveStatement> listPendingWriters(ActiveStatement statement) {
    return statements.stream()
        .takeWhile(writer -> writer != statement)
        .filter(
            writer -> findExpectedVersion(writer).filter(PendingVersions::isPending).isPresent())
        .toList();
  }

  private CompletableFuture<Void> recordRefusal(
      ActiveStatement statement, CompletableFuture<Optional<WaybillException>> refusal) {
    return refusal.thenAccept(found ->
        found.ifPresent(error -> {
          refusals.put(statement, error);
          expectedVersions.remove(statement);
        }));
  }

  private void expectExecution(ActiveStatement statement, boolean isChanged, String contentId) {
    String name = statement.record.getWrite().getName();
    if (!statement.record.hasWrite()) {
      expectedVersions.put(statement, CatalogVersion.getDefaultInstance());
    } else if (statement.record.getKeepsExisting() && findExpectedEntry(name).isPresent()) {
      CatalogVersion previous = findPreviousVersion(statement);
      expectedVersions.put(
          statement,
          previous.getIsObserved() ? context.state().getCatalog().observeVersion(name) : previous);
    } else {
      expectWrite(statement, isChanged, contentId);
    }
  }

  private void expectWrite(ActiveStatement statement, boolean isChanged, String contentId) {
    TableWrite write = statement.record.getWrite();
    String sourceName = statement.record.getSourceName();
    boolean hasChangedBase = PendingVersions.isChanged(findPreviousVersion(statement));
    if (!sourceName.isEmpty()) {
      expectedEntries.put(write.getName(), findExpectedEntry(sourceName));
      expectedEntries.put(sourceName, Optional.empty());
    } else if (write.getKind() == TableWrite.Kind.DROP) {
      expectedEntries.put(write.getName(), Optional.empty());
      expectedVersions.put(statement, CatalogVersion.getDefaultInstance());
      return;
    } else if (write.getKind() == TableWrite.Kind.CREATE) {
      hasChangedBase = false;
      expectedEntries.put(write.getName(), Optional.of(createExpectedEntry(statement)));
    } else if (write.getKind() == TableWrite.Kind.MODIFY) {
      rewrittenNames.add(write.getName());
    }
    expectedVersions.put(
        statement,
        PendingVersions.createVersion(
            findExpectedEntry(write.getName()).map(CatalogEntry::getQueryId).orElse(""),
            contentId,
            isChanged || hasChangedBase));
  }

  private CatalogVersion findPreviousVersion(ActiveStatement statement) {
    return InputVersions.findPreviousVersion(statement, this::findExpectedVersion);
  }

  private Optional<CatalogVersion> findExpectedVersion(ActiveStatement statement) {
    return Optional.ofNullable(expectedVersions.get(statement));
  }

  private Optional<CatalogEntry> findExpectedEntry(String name) {
    return expectedEntries.getOrDefault(
        name, Optional.ofNullable(context.state().getCatalog().entries().get(name)));
  }

  /** The entry has a query id that no commit has. */
  private static CatalogEntry createExpectedEntry(ActiveStatement creation) {
    return CatalogEntry.newBuilder()
        .setName(creation.record.getWrite().getName())
        .setQueryId(
            RunRecords.deriveQueryId(creation.run.logged.getRecord(), creation.index).value())
        .setPrincipal(creation.submission.getPrincipal())
        .setRunKey(creation.record.getRunKey())
        .setOriginRunKey(creation.record.getRunKey())
        .build();
  }

  private static List<ActiveStatement> listConnectedStatements(ActiveStatement member) {
    return collectStatements(
            member,
            statement ->
                Stream.concat(statement.streamDependencies(), statement.dependents.stream()))
        .stream()
        .sorted(Comparator.comparingInt(statement -> statement.index))
        .toList();
  }

  /** Returns {@code start} and the statements that are reachable from it. */
  private static Set<ActiveStatement> collectStatements(
      ActiveStatement start, Function<ActiveStatement, Stream<ActiveStatement>> neighbors) {
    return ImmutableSet.copyOf(
        Traverser.<ActiveStatement>forGraph(statement -> neighbors.apply(statement).toList())
            .breadthFirst(start));
  }
}
