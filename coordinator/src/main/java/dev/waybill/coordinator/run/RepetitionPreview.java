package dev.waybill.coordinator.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RepeatedWrite;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.run.ActiveStatement.Phase;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.ClockKeys;
import dev.waybill.coordinator.state.LoggedRun;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.ArrayDeque;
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

  /** Whether an evaluated statement will modify a table again that keeps its earlier write. */
  private boolean hasRepeatedModification;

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
    List<CompletableFuture<Optional<QuerySummary>>> commits =
        statements.stream()
            .filter(ActiveStatement::isInNamedFile)
            .map(this::findLatestCommit)
            .toList();
    return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          long key =
              RerunKeys.findLatestKey(
                  commits.stream().flatMap(commit -> commit.resultNow().stream()).toList());
          assignRerunKey(key);
          requiresNewRerun =
              key == 0
                  || (!RerunKeys.isKeyInUse(statements) && RerunKeys.hasSkippedWrite(statements));
        });
  }

  /** Includes a query that an earlier leader started for {@code statement}. */
  private CompletableFuture<Optional<QuerySummary>> findLatestCommit(ActiveStatement statement) {
    return statement
        .run
        .commits
        .loadCommits(context, queries, statement)
        .thenCompose(_ -> new StatementHistory(context.state(), queries, statement).findQueries())
        .thenApply(history ->
            Optional.ofNullable(history.unfinishedQuery())
                .map(query -> QuerySummary.newBuilder().setSubmission(query.submission()).build())
                .or(() -> history.committedQueries().stream().findFirst()));
  }

  private void assignRerunKey(long key) {
    statements.stream()
        .filter(statement -> statement.record.getRerun() != RunStatement.Rerun.NOT_REQUESTED)
        .forEach(statement -> statement.rerunKey = key);
  }

  private void startEvaluation() {
    if (requiresNewRerun) {
      requiresNewRerun = false;
      assignRerunKey(LoggedRun.getOrderKey(statements.getFirst().run.logged.getRecord()));
      comparisons.clear();
      unrepeatableWrites.clear();
    }
    refusals.clear();
    expectedVersions.clear();
    expectedEntries.clear();
    repeatedCreations.clear();
    rewrittenNames.clear();
    hasRepeatedModification = false;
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
      completion.complete(null);
    }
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
              : CompletableFuture.completedFuture(comparer.skipPlanning());
        });
  }

  /** Whether a named write has changed must be known before its staging tables exist again. */
  private CompletableFuture<InputComparison> compareBesidePendingInputs(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    return statement.isInNamedFile() && inputs.planningError() != null && inputs.hasPendingInput()
        ? planAfterPendingWriters(statement, inputs, committed)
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
        && statement.rerunKey != LoggedRun.getOrderKey(statement.run.logged.getRecord())
        && !RerunKeys.isKeyInUse(statements)) {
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
          boolean followsModification = hasRepeatedModification;
          hasRepeatedModification |=
              !repetition.getIsTableRecreated()
                  && !WriteTarget.removesName(statement)
                  && statement.record.getSourceName().isEmpty();
          if (hasCurrentTable) {
            return planWrite(statement, inputs, committed)
                .thenCompose(planned -> refuseUnplannable(statement, planned, committed))
                .thenCompose(
                    plan -> verifyCommit(statement, repetition, plan.orElse(null), followsRewrite))
                .thenCompose(_ ->
                    followsModification
                        ? verifyPossibleRowChanges(statement, repetition, inputs, committed)
                        : CompletableFuture.completedFuture(null));
          }
        }
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Plans a write whose decision needed no plan, because it was edited or has no inputs. */
  private CompletableFuture<InputComparison> planWrite(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    if (inputs.plan() != null || inputs.planningError() != null) {
      return CompletableFuture.completedFuture(inputs);
    }
    var comparer = new InputComparer(context, queries, statement, inputs.versions(), committed);
    // A statement that finishes meanwhile never receives its permit.
    return statement
        .run
        .planner
        .planWithPermit(statement, comparer::compareInAdvance)
        .applyToEither(statement.started.thenApply(_ -> inputs), planned -> planned);
  }

  /**
   * Returns the plan of a repeated write, which may read a column that a preceding write will add.
   * An error that no preceding write can remove refuses it, so that a rerun does not end halfway.
   */
  private CompletableFuture<Optional<PlanRecord>> refuseUnplannable(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    WaybillException error = inputs.planningError();
    if (error == null) {
      return CompletableFuture.completedFuture(Optional.ofNullable(inputs.plan()));
    }
    return planAfterPendingWriters(statement, inputs, committed)
        .thenApply(plan -> {
          if (plan.isEmpty() && statement.awaitsRerun() && !inputs.hasPendingInput()) {
            refusals.put(statement, error);
            expectedVersions.remove(statement);
          }
          return plan;
        });
  }

  /** Completes with nothing if planning fails, or {@code statement} finishes meanwhile. */
  private CompletableFuture<Optional<PlanRecord>> planAfterPendingWriters(
      ActiveStatement statement, InputComparison inputs, List<QuerySummary> committed) {
    List<ActiveStatement> writers = listPendingWriters(statement);
    var comparer = new InputComparer(context, queries, statement, inputs.versions(), committed);
    return statement
        .run
        .planner
        .planWithPermit(statement, () -> comparer.planAfterWriters(writers))
        .handleAsync((plan, _) -> Optional.ofNullable(plan), context.eventLoop())
        .applyToEither(statement.started.thenApply(_ -> Optional.empty()), plan -> plan);
  }

  private List<ActiveStatement> listPendingWriters(ActiveStatement statement) {
    return statements.stream()
        .takeWhile(writer -> writer != statement)
        .filter(
            writer -> findExpectedVersion(writer).filter(PendingVersions::isPending).isPresent())
        .toList();
  }

  /**
   * Refuses a DELETE, UPDATE or MERGE whose commit may be refused. That refusal would leave a
   * preceding modification committed, and the next rerun would repeat it.
   */
  private CompletableFuture<Void> verifyPossibleRowChanges(
      ActiveStatement statement,
      RepeatedWrite repetition,
      InputComparison inputs,
      List<QuerySummary> committed) {
    if (!statement.record.getWrite().getChangesSelectedRows() || refusals.containsKey(statement)) {
      return CompletableFuture.completedFuture(null);
    }
    return recordRefusal(
        statement,
        new InputComparer(context, queries, statement, inputs.versions(), committed)
            .verifyPossibleRowChanges(
                createSubmission(statement, repetition), listPendingWriters(statement)));
  }

  private Submission createSubmission(ActiveStatement statement, RepeatedWrite repetition) {
    return statement.createSubmission(queries.getClusterId()).setRepeatedWrite(repetition).build();
  }

  /** Performs the check of the commit in advance, as far as it does not depend on the new rows. */
  private CompletableFuture<Void> verifyCommit(
      ActiveStatement statement,
      RepeatedWrite repetition,
      @Nullable PlanRecord plan,
      boolean followsRewrite) {
    if (plan == null || !plan.hasWrite()) {
      return CompletableFuture.completedFuture(null);
    }
    Submission submission = createSubmission(statement, repetition);
    CatalogEntry entry =
        context.state().getCatalog().entries().get(submission.getWrite().getName());
    return recordRefusal(
        statement,
        CompletableFuture.runAsync(
            () ->
                context
                    .planner()
                    .getCommitter()
                    .verifyRepetition(submission, plan, entry, followsRewrite),
            context.plannerPool()));
  }

  private CompletableFuture<Void> recordRefusal(
      ActiveStatement statement, CompletableFuture<Void> verification) {
    return verification.handleAsync(
        (_, failure) -> {
          WaybillException error = failure == null ? null : WaybillException.from(failure);
          // The commit itself repeats the check after any other error.
          if (error != null
              && (error.getCode() == ErrorCode.WRITE_ALREADY_COMMITTED
                  || error.getCode() == ErrorCode.TABLE_ALREADY_EXISTS)) {
            refusals.put(statement, error);
            expectedVersions.remove(statement);
          }
          return null;
        },
        context.eventLoop());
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
    Set<ActiveStatement> reached = new HashSet<>(Set.of(member));
    for (var pending = new ArrayDeque<>(reached); !pending.isEmpty(); ) {
      ActiveStatement statement = pending.remove();
      Stream.concat(statement.streamDependencies(), statement.dependents.stream())
          .filter(reached::add)
          .forEach(pending::add);
    }
    return reached.stream().sorted(Comparator.comparingInt(statement -> statement.index)).toList();
  }
}
