package dev.waybill.coordinator.planning;

import com.google.protobuf.ByteString;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.write.MaintenanceSnapshots;
import dev.waybill.coordinator.write.TableCommitter;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.bucket.BucketOffer;
import dev.waybill.sql.bucket.QueryDemands;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.dependency.DependencySharing;
import dev.waybill.storage.table.SnapshotSet;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** Plans statements for the scheduler, outside its thread. Thread-safe; may block on the store. */
public interface Planner {
  /**
   * Returns the source tables of one submission of a run, without I/O. Unless {@code rights} are an
   * administrator's, each extra table is confined to its directory.
   */
  SnapshotSet openSnapshotSet(Map<String, String> extraTables, Rights rights);

  /** Plans {@code submission}. With a run key, the plan records the content ids of its inputs. */
  ExecutablePlan planQuery(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      List<BucketOffer> offers);

  /** Like the other overload, for a statement that shares dependency checks with others. */
  default ExecutablePlan planQuery(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      List<BucketOffer> offers,
      DependencySharing sharing) {
    return planQuery(submission, snapshots, catalog, shape, offers);
  }

  /** Returns the catalog after {@code submission}, in which a table that it creates is empty. */
  default Catalog assumeStatement(Submission submission, SnapshotSet snapshots, Catalog catalog) {
    return catalog;
  }

  /**
   * Throws if {@code submission} is a repeated DELETE, UPDATE or MERGE whose commit may be refused
   * for some rows of its other inputs.
   */
  default void verifyPossibleRowChanges(
      Submission submission, SnapshotSet snapshots, Catalog catalog) {}

  /**
   * Plans the query of the digests of the rows that the write {@code submission} reads from these
   * inputs.
   */
  default ExecutablePlan planRowDigests(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      Set<String> inputNames) {
    throw new UnsupportedOperationException("This planner creates no table writes");
  }

  /**
   * Returns the digests by input name, given the finished {@code query} of {@link #planRowDigests}.
   * It blocks.
   */
  default Map<String, String> readRowDigests(QuerySummary query, Set<String> inputNames) {
    throw new UnsupportedOperationException("This planner creates no table writes");
  }

  /** Returns the buckets that would make {@code plan} cheaper. */
  default QueryDemands findDemands(ExecutablePlan plan, ClusterShape shape) {
    return QueryDemands.NONE;
  }

  /** Returns the committer of the plans that have a write. */
  default TableCommitter getCommitter() {
    throw new UnsupportedOperationException("This planner creates no table writes");
  }

  /**
   * Returns how the table of {@code entry} differs from its snapshot that {@code isEarlierSnapshot}
   * accepts.
   */
  default MaintenanceSnapshots.Effect findChangeSince(
      Submission submission, CatalogEntry entry, LongPredicate isEarlierSnapshot) {
    return MaintenanceSnapshots.Effect.OTHER_ROWS;
  }

  /** Returns the input whose stored form is {@code content}. */
  InputTable restoreInput(ByteString content, String digest);

  /** Starts the check of {@code plan}'s input files that must succeed before its result commits. */
  default CompletableFuture<?> verifyInputs(ExecutablePlan plan) {
    return CompletableFuture.completedFuture(plan);
  }

  /** Starts deleting the file index of the tables that no longer exist. */
  default void startIndexSweep() {}

  /** Releases the cached metadata of the deleted table at {@code tableUri}. */
  default void evictTable(String tableUri) {}

  /** Returns the number of temporary and uncommitted files in the latest listing of a table. */
  default int getSkippedFileCount(String tableUri) {
    return 0;
  }

  /**
   * Starts sampling the columns of {@code table} whose lower-case names are among {@code words}.
   */
  default void prefetchStatistics(TableSnapshot table, Set<String> words) {}

  /** Revises the stages that have not started. Returns {@code plan} itself if nothing changes. */
  ExecutablePlan replanQuery(
      ExecutablePlan plan,
      Set<PlanStageId> startedStageIds,
      Map<PlanStageId, StageStatistics> statistics,
      ClusterShape shape);
}
