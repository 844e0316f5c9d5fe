package dev.waybill.coordinator.run;

import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.migration.Version1Records;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.query.PlannedWork;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.coordinator.write.TableCommitter;
import dev.waybill.sql.dependency.DependencyDemand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement of an {@link ActiveRun}. */
final class ActiveStatement {
  /** The phases in order. Any phase may be followed directly by FINISHED. */
  enum Phase {
    /** A dependency has not ended. */
    WAITING,
    /** Waits for admission under the run's concurrency. It can already be planned. */
    READY,
    /** Admitted, and compared with the earlier queries of its run key. */
    RESOLVING,
    /** Ends with the query {@link ActiveStatement#queryId}, which another submission may own. */
    RUNNING,
    /** Its outcome is appended to the log. */
    FINISHED
  }

  final ActiveRun run;
  final int index;
  final RunStatement record;
  final Submission submission;
  final List<ActiveStatement> dependents = new ArrayList<>();

  /** Completes when the statement is RUNNING, or its outcome is durable. */
  final CompletableFuture<Void> started = new CompletableFuture<>();

  /** Only {@link ActiveRun} changes these. */
  Phase phase = Phase.WAITING;

  int unfinishedDependencyCount;

  /** Set when the statement ends, and read by the planner's threads. */
  volatile boolean isPlanningCanceled;

  /** The work of its analyzed plan, which a planner thread sets. */
  volatile PlannedWork plannedWork = PlannedWork.NONE;

  @Nullable QueryId queryId;
  @Nullable StatementOutcome outcome;

  /** What the dependents of a successful write read. */
  @Nullable CatalogVersion writtenVersion;

  /** The latest committed write of the run key, once {@link CommittedWrites} has loaded it. */
  @Nullable QuerySummary lastCommit;

  /** Whether an external catalog still has the table of {@link #lastCommit}. */
  TableCommitter.TableMatch tableMatch = TableCommitter.TableMatch.SAME;

  /** Whether {@link RepetitionRules} refused the statement under this leader. */
  boolean isRefused;

  /** Filled by the analysis on a planner thread, for the choice of the shared checks. */
  final List<DependencyDemand> dependencyDemands = new CopyOnWriteArrayList<>();

  /** Whether a plan assumed a dependency that does not hold, or failed beside a shared check. */
  boolean hasViolatedDependency;

  /**
   * The {@linkplain RerunKeys key} of the rerun that names this statement's file or one of its
   * dependencies, once {@link #preview} has chosen it. Otherwise 0.
   */
  long rerunKey;

  /** Present in a rerun, and once a connected statement is about to repeat a write. */
  @Nullable RepetitionPreview preview;

  /** Whether {@link InputRowDigests} has stored the digests of this statement's inputs. */
  boolean hasRowDigests;

  /** Replaces the plan of the text, in a query of {@link InputRowDigests}. */
  @Nullable ExecutablePlan suppliedPlan;

  ActiveStatement(ActiveRun run, RunRecord runRecord, int index) {
    this.run = run;
    this.index = index;
    record = runRecord.getStatements(index);
    submission = RunRecords.createSubmission(runRecord, index);
    unfinishedDependencyCount = record.getDependencyIndexesCount();
  }

  /** Returns whether other statements wait for the result or the dependency check of this one. */
  boolean isAwaited() {
    return !dependents.isEmpty() || run.planner.checks.isVerifier(this);
  }

  Principal getPrincipal() {
    return Principal.decodeName(submission.getPrincipal());
  }

  /** Returns whether a predecessor of this statement's user submitted {@code earlier}. */
  boolean isOfRemovedUser(Submission earlier) {
    return !Version1Records.hasVersion1(earlier)
        && getPrincipal().findPredecessor().isPresent()
        && !earlier.getPrincipal().equals(submission.getPrincipal());
  }

  /** Returns the id of the query number {@code generation} of this statement's run key. */
  QueryId deriveQueryId(int generation) {
    return QueryRecords.deriveKeyedId(getPrincipal(), record.getRunKey(), generation);
  }

  /** Returns {@link #submission} with what identifies it in later repetitions. */
  Submission.Builder createSubmission(String clusterId) {
    RunRecord runRecord = run.logged.getRecord();
    Submission.Builder builder =
        submission.toBuilder()
            .setOrderKey(Version3Records.getOrderKey(runRecord))
            .setRerunKey(isInNamedFile() ? rerunKey : 0);
    return record.hasWrite()
        ? builder.setRunOwnerId(getPrincipal().deriveId(clusterId, runRecord.getRunId()))
        : builder;
  }

  boolean isInNamedFile() {
    return Scripts.isInNamedFile(record);
  }

  /** Returns whether {@code committed} was executed before this statement's rerun began. */
  boolean precedesRerun(QuerySummary committed) {
    return Version3Records.getOrderKey(committed) < rerunKey;
  }

  /** Returns whether this is a committed write of a named file that has yet to execute again. */
  boolean awaitsRerun() {
    return isInNamedFile() && lastCommit != null && precedesRerun(lastCommit);
  }

  /** Returns the direct dependencies in the order of the run. */
  Stream<ActiveStatement> streamDependencies() {
    return record.getDependencyIndexesList().stream().sorted().map(run.statements::get);
  }

  /** Returns false if {@code committedQueries} have no input that could have changed. */
  boolean requiresComparison(List<QuerySummary> committedQueries) {
    return committedQueries.stream()
        .anyMatch(query ->
            !record.hasWrite()
                || query.getContentIdsByInputCount() > 0
                || (query.hasCatalogChange()
                    && record.getSourceName().isEmpty()
                    && record.getWrite().getKind() == TableWrite.Kind.CREATE));
  }

  /** Returns the label of this statement in logs. */
  @Override
  public String toString() {
    return "'%s' of submission %s"
        .formatted(
            record.getRunKey().isEmpty() ? record.getName() : record.getRunKey(),
            submission.getSubmissionId());
  }
}
