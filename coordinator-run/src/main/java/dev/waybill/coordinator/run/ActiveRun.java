package dev.waybill.coordinator.run;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.migration.Version1Queries;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.run.ActiveStatement.Phase;
import dev.waybill.coordinator.state.LoggedRun;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The phases of the statements of a run that is in the log, and the progress that is durable. */
final class ActiveRun {
  final LoggedRun logged;
  final List<ActiveStatement> statements;
  final StatementPlanner planner;
  final SharingPlanner sharing;
  final SharedPass pass;
  final CommittedWrites commits = new CommittedWrites();
  final Version1Queries version1Queries;
  final InputRowDigests rowDigests;
  final long sizeBytes;
  final boolean isRerun;

  /** The writes of named files that an earlier submission may not have ended. */
  final List<ActiveStatement> overlappingWrites = new ArrayList<>();

  final CompletableFuture<Void> submissionDurable = new CompletableFuture<>();

  /** Completes when every outcome is durable. */
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final Map<String, List<ActiveStatement>> writersByTable;
  private final Map<String, List<ActiveStatement>> renamesBySource;
  private final AdmissionOrder readyStatements;
  private final int[] statementCountsByPhase = new int[Phase.values().length];
  private CompletableFuture<Void> nextOutcome = new CompletableFuture<>();
  private int durableOutcomeCount;

  ActiveRun(
      LoggedRun logged,
      StatementPlanner planner,
      Version1Queries version1Queries,
      InputRowDigests rowDigests,
      Function<ActiveRun, SharingPlanner> sharingFactory) {
    this.logged = logged;
    this.planner = planner;
    this.version1Queries = version1Queries;
    this.rowDigests = rowDigests;
    pass = planner.offers.pass;
    sizeBytes = RunRecords.computeSize(logged.getRecord());
    statements =
        IntStream.range(0, logged.getRecord().getStatementsCount())
            .mapToObj(index -> new ActiveStatement(this, logged.getRecord(), index))
            .toList();
    for (ActiveStatement statement : statements) {
      for (int dependencyIndex : statement.record.getDependencyIndexesList()) {
        statements.get(dependencyIndex).dependents.add(statement);
      }
    }
    isRerun = statements.stream().anyMatch(ActiveStatement::isInNamedFile);
    statements.stream()
        .filter(statement -> statement.isInNamedFile() && statement.record.hasWrite())
        .forEach(overlappingWrites::add);
    writersByTable =
        statements.stream()
            .filter(statement -> statement.record.hasWrite())
            .collect(Collectors.groupingBy(statement -> statement.record.getWrite().getName()));
    renamesBySource =
        statements.stream()
            .filter(statement -> !statement.record.getSourceName().isEmpty())
            .collect(Collectors.groupingBy(statement -> statement.record.getSourceName()));
    readyStatements = new AdmissionOrder(statements);
    statementCountsByPhase[Phase.WAITING.ordinal()] = statements.size();
    statements.forEach(this::enqueueIfReady);
    sharing = sharingFactory.apply(this);
  }

  /** Admits the next ready statement that {@code isEligible} accepts, if the concurrency allows. */
  Optional<ActiveStatement> admitStatement(Predicate<ActiveStatement> isEligible) {
    Optional<ActiveStatement> statement =
        getAdmittedCount() - pass.getRunningCount() < logged.getRecord().getConcurrency()
            ? readyStatements
                .streamStatements()
                .filter(ready -> sharing.isReleased(ready) && !pass.hasMember(ready))
                .filter(ready -> !planner.checks.isWaiting(ready))
                .filter(isEligible)
                .findFirst()
            : Optional.empty();
    statement.ifPresent(admitted -> setPhase(admitted, Phase.RESOLVING));
    return statement;
  }

  /** Like {@link #admitStatement}, for the members of the shared pass. */
  Optional<ActiveStatement> admitMember(
      Supplier<SharedPass.Budget> budget, Predicate<ActiveStatement> isEligible) {
    Optional<ActiveStatement> statement =
        pass.hasWaitingMember() ? pass.reserveMember(budget.get(), isEligible) : Optional.empty();
    statement.ifPresent(admitted -> setPhase(admitted, Phase.RESOLVING));
    return statement;
  }

  /** Returns the ready statements in the order of their admission. */
  Stream<ActiveStatement> streamReadyStatements() {
    return readyStatements.streamStatements();
  }

  /** Returns the statements that write the table or view {@code name}, in their order. */
  List<ActiveStatement> getWriters(String name) {
    return writersByTable.getOrDefault(name, List.of());
  }

  /** Returns the writers of {@code name}, and the statements that rename it or drop its schema. */
  Stream<ActiveStatement> streamChanges(String name) {
    Stream<ActiveStatement> schemaDrops =
        getWriters(name.substring(0, name.indexOf('.') + 1) + "*").stream()
            .filter(writer -> InputVersions.dropsSchemaOf(writer.record, name));
    return Stream.concat(
        Stream.concat(
            getWriters(name).stream(), renamesBySource.getOrDefault(name, List.of()).stream()),
        schemaDrops);
  }

  /** Makes {@code statement} READY, detached from any query of another submission. */
  void enqueueStatement(ActiveStatement statement) {
    setPhase(statement, Phase.READY);
    statement.queryId = null;
    readyStatements.addStatement(statement);
  }

  void assignQuery(ActiveStatement statement, QueryId queryId) {
    setPhase(statement, Phase.RUNNING);
    statement.queryId = queryId;
    statement.started.complete(null);
  }

  void applyOutcome(StatementOutcome outcome) {
    ActiveStatement statement = statements.get(outcome.getStatementIndex());
    setPhase(statement, Phase.FINISHED);
    statement.outcome = outcome;
    if (outcome.hasWrittenVersion()) {
      statement.writtenVersion =
          WrittenVersions.selectVersion(outcome, InputVersions.findPreviousVersion(statement));
    }
    planner.discardPlan(statement);
    pass.removeStatement(statement);
    if (!outcome.hasFailure()) {
      for (ActiveStatement dependent : statement.dependents) {
        dependent.unfinishedDependencyCount--;
        enqueueIfReady(dependent);
      }
    }
  }

  /** Reveals the next outcome to clients. Records become durable in the order of their appends. */
  void onOutcomeDurable() {
    int statementIndex = logged.getOutcomes().get(durableOutcomeCount++).getStatementIndex();
    statements.get(statementIndex).started.complete(null);
    CompletableFuture<Void> awaitedOutcome = nextOutcome;
    nextOutcome = new CompletableFuture<>();
    awaitedOutcome.complete(null);
    if (durableOutcomeCount == statements.size()) {
      nextOutcome.complete(null);
      completion.complete(null);
    }
  }

  /** Completes when more than {@code outcomeCount} outcomes are durable, or all are. */
  CompletableFuture<Void> awaitOutcome(int outcomeCount) {
    return durableOutcomeCount > outcomeCount ? submissionDurable : nextOutcome;
  }

  String getPoolName() {
    return QueryRecords.getPoolName(statements.getFirst().submission);
  }

  int getDurableOutcomeCount() {
    return durableOutcomeCount;
  }

  int getAdmittedCount() {
    return countStatements(Phase.RESOLVING) + countStatements(Phase.RUNNING);
  }

  int getUnadmittedCount() {
    return countStatements(Phase.WAITING) + countStatements(Phase.READY);
  }

  private int countStatements(Phase phase) {
    return statementCountsByPhase[phase.ordinal()];
  }

  private void enqueueIfReady(ActiveStatement statement) {
    if (statement.phase == Phase.WAITING && statement.unfinishedDependencyCount == 0) {
      enqueueStatement(statement);
    }
  }

  private void setPhase(ActiveStatement statement, Phase phase) {
    readyStatements.removeStatement(statement);
    statementCountsByPhase[statement.phase.ordinal()]--;
    statementCountsByPhase[phase.ordinal()]++;
    statement.phase = phase;
  }
}
