package dev.waybill.coordinator.planning;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.PathTable;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Identifies the inputs of a plan, so that a repeated run can tell whether its result changes. */
public final class InputContentIds {
  /**
   * The input of SHOW TABLES and DESCRIBE. No table has this name, because names are lower case.
   */
  private static final String CATALOG_INPUT = "CATALOG";

  static final ClusterShape REFERENCE_SHAPE = new ClusterShape(1, 1, 1L << 30);

  private InputContentIds() {}

  /**
   * Returns whether the files that the write {@code plan} selects may depend on costs or on other
   * tables. A reference plan then selects them by the statement's own filters.
   */
  static boolean requiresReferencePlan(
      Submission submission, AnalyzedStatement.Query query, ExecutablePlan plan) {
    return submission.getIsWrite()
        && (query.root().findNodes(Scan.class).size() > 1
            || !query.root().findNodes(Join.class).isEmpty()
            || !plan.settings().get(QuerySettings.SCAN_PRUNING)
            || plan.queryPlan().findCheckId().isPresent()
            || plan.stages().stream().anyMatch(PlannedStage::readsBuckets));
  }

  static QuerySettings createReferenceSettings(QuerySettings settings) {
    return settings
        .withValue(QuerySettings.SCAN_PRUNING, "true")
        .withValue(QuerySettings.RANGE_DERIVATION, "false")
        .withValue(QuerySettings.NULL_KEY_FILTERS, "false");
  }

  /**
   * Returns an id for each table and view that {@code plan} reads, except the table that it writes.
   * The id of a source table covers only the files that the plan selects.
   */
  static Map<String, String> computeIds(
      Submission submission,
      AnalyzedStatement statement,
      AnalyzedStatement.@Nullable Query query,
      ExecutablePlan plan,
      ExecutablePlan referencePlan,
      QueryCatalog tables,
      Map<String, String> views) {
    Map<String, String> contentIds = new HashMap<>();
    submission
        .getReadNamesList()
        .forEach(name ->
            Optional.ofNullable(views.get(name))
                .ifPresent(text -> contentIds.put(name, computeDigest(text))));
    boolean hasJoin = query != null && !query.root().findNodes(Join.class).isEmpty();
    for (String name : plan.tables().keySet()) {
      contentIds.put(
          name.toLowerCase(Locale.ROOT),
          describeInput(name, submission, plan, referencePlan, tables, hasJoin).formatText());
    }
    switch (statement) {
      case AnalyzedStatement.CreateTable create -> contentIds.remove(create.name());
      case AnalyzedStatement.Write write ->
          contentIds.keySet().removeIf(name -> isTarget(name, write.name()));
      default -> {}
    }
    boolean readsCatalog =
        statement instanceof AnalyzedStatement.ShowTables
            || statement instanceof AnalyzedStatement.Describe
            || submission.getReadNamesList().stream().anyMatch(Catalog::isInformationTable);
    if (readsCatalog && query != null) {
      contentIds.put(CATALOG_INPUT, computeDigest(query.root().toString()));
    }
    return contentIds;
  }

  /** Returns the {@link InputIdentity#tableId} of {@code name} without planning. It may block. */
  public static Optional<String> findTableId(
      String name, Submission submission, Catalog catalog, TableCatalog sourceTables) {
    CatalogEntry entry = catalog.entries().getOrDefault(name, CatalogEntry.getDefaultInstance());
    if (QueryRecords.isAddedTable(submission, name) || !(entry.hasTable() || entry.hasViewText())) {
      return sourceTables
          .findTable(name)
          .map(snapshot -> computeSourceId(snapshot, entry, submission));
    }
    return Optional.of(
        entry.hasViewText()
            ? computeDigest(entry.getViewText())
            : computeTableId(entry, submission));
  }

  /**
   * Returns whether a write of the table or location {@code targetName} changes {@code inputName}.
   */
  public static boolean isTarget(String inputName, String targetName) {
    // The name of a path that is read also has the options of its format.
    return PathTable.isPathName(inputName) && PathTable.isPathName(targetName)
        ? PathTable.overlapsLocation(PathTable.decodeName(inputName).getLocationName(), targetName)
        : inputName.equals(targetName);
  }

  private static InputIdentity describeInput(
      String name,
      Submission submission,
      ExecutablePlan plan,
      ExecutablePlan referencePlan,
      QueryCatalog tables,
      boolean hasJoin) {
    Optional<CatalogEntry> entry = tables.findCreatedTable(name);
    TableSnapshot snapshot = Objects.requireNonNull(plan.tables().get(name)).snapshot();
    String tableId =
        entry
            .map(table -> computeTableId(table, submission))
            .orElseGet(() ->
                computeSourceId(
                    snapshot, tables.getEntry(name.toLowerCase(Locale.ROOT)), submission));
    if (entry.isPresent() && isIdentifiedByWrites(entry.get(), submission)) {
      // Without its writer, a submission compares an external table that others have changed by
      // files.
      boolean needsFiles =
          submission.getIsWrite() && tables.getLoader().isExternal(entry.get().getName());
      return new InputIdentity(
          tableId,
          tableId,
          "",
          "",
          needsFiles ? referencePlan.computeInputDigest(name) : "",
          "",
          "");
    }
    var portable = new PortableDigest();
    // A query is simply computed again on another host.
    if (entry.isEmpty() && submission.getIsWrite() && !ObjectStores.isRemote(snapshot.uri())) {
      portable.addSelections(referencePlan, name);
    }
    String changeMillis = portable.formatChangeMillis();
    TableVersion version = snapshot.version();
    String selectionId = plan.computeInputDigest(name);
    return new InputIdentity(
        selectionId,
        tableId,
        portable.getId(),
        portable.getObserverId(),
        submission.getIsWrite() ? referencePlan.computeInputDigest(name) : "",
        referencePlan == plan ? "" : changeMillis.isEmpty() && hasJoin ? "0" : changeMillis,
        submission.getIsWrite() && version != null ? Long.toString(version.getSnapshotId()) : "");
  }

  /** An external table has the same id whether or not its writer is in the submission. */
  private static String computeSourceId(
      TableSnapshot snapshot, CatalogEntry entry, Submission submission) {
    TableVersion version = snapshot.version();
    return version != null
            && entry.hasState()
            && entry.getState().getSnapshotId() == version.getSnapshotId()
        ? computeTableId(entry, submission)
        : snapshot.getContentId();
  }

  private static String computeTableId(CatalogEntry entry, Submission submission) {
    return isIdentifiedByWrites(entry, submission)
        ? Catalog.getContentId(entry)
        : computeVersionId(entry, entry.getState().getSnapshotId());
  }

  /** Returns the {@link InputIdentity#tableId} of a snapshot that another run wrote. */
  public static String computeVersionId(CatalogEntry entry, long snapshotId) {
    return computeDigest(entry.getQueryId() + " " + snapshotId);
  }

  /**
   * A repeated run may create its own tables again, with equal rows in other files. In another
   * run's table, only the selected files count, so that later loads are not changes.
   */
  private static boolean isIdentifiedByWrites(CatalogEntry entry, Submission submission) {
    return !entry.hasState()
        || (RunId.isSameRun(submission.getRunKey(), entry.getRunKey())
            && Principal.decodeName(submission.getPrincipal())
                .getUserName()
                .equals(Principal.decodeName(entry.getPrincipal()).getUserName()));
  }

  private static String computeDigest(String text) {
    return IdDigests.deriveId(List.of(text));
  }
}
