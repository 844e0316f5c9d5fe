package dev.waybill.coordinator.planning;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.InputIdentity;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSnapshot;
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

  private InputContentIds() {}

  /**
   * Returns an id for each table and view that {@code plan} reads, except the table that it writes.
   * The id of a source table covers only the files that the plan selects.
   */
  static Map<String, String> computeIds(
      Submission submission,
      AnalyzedStatement statement,
      AnalyzedStatement.@Nullable Query query,
      ExecutablePlan plan,
      QueryCatalog tables,
      Map<String, String> views) {
    Map<String, String> contentIds = new HashMap<>();
    submission
        .getReadNamesList()
        .forEach(name ->
            Optional.ofNullable(views.get(name))
                .ifPresent(text -> contentIds.put(name, computeDigest(text))));
    for (String name : plan.tables().keySet()) {
      contentIds.put(
          name.toLowerCase(Locale.ROOT),
          describeInput(name, submission, plan, tables).formatText());
    }
    switch (statement) {
      case AnalyzedStatement.CreateTable create -> contentIds.remove(create.name());
      case AnalyzedStatement.Write write -> contentIds.remove(write.name());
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
      return sourceTables.findTable(name).map(TableSnapshot::getContentId);
    }
    return Optional.of(
        entry.hasViewText()
            ? computeDigest(entry.getViewText())
            : computeTableId(entry, submission));
  }

  private static InputIdentity describeInput(
      String name, Submission submission, ExecutablePlan plan, QueryCatalog tables) {
    Optional<CatalogEntry> entry = tables.findCreatedTable(name);
    if (entry.isPresent()) {
      String tableId = computeTableId(entry.get(), submission);
      return new InputIdentity(
          isIdentifiedByWrites(entry.get(), submission) ? tableId : plan.computeInputDigest(name),
          tableId,
          "",
          "");
    }
    TableSnapshot snapshot = Objects.requireNonNull(plan.tables().get(name)).snapshot();
    var portable = new PortableDigest();
    // A query is simply computed again on another host.
    if (submission.getIsWrite() && !ObjectStores.isRemote(snapshot.uri())) {
      portable.addSelections(plan, name);
    }
    return new InputIdentity(
        plan.computeInputDigest(name),
        snapshot.getContentId(),
        portable.getId(),
        portable.getObserverId());
  }

  private static String computeTableId(CatalogEntry entry, Submission submission) {
    return isIdentifiedByWrites(entry, submission)
        ? Catalog.getContentId(entry)
        : computeDigest(entry.getQueryId() + " " + entry.getState().getSnapshotId());
  }

  /**
   * A repeated run may create its own tables again, with equal rows in other files. In another
   * run's table, only the selected files count, so that later loads are not changes.
   */
  private static boolean isIdentifiedByWrites(CatalogEntry entry, Submission submission) {
    return !entry.hasState()
        || (RunId.isSameRun(submission.getRunKey(), entry.getRunKey())
            && Principal.decodeName(submission.getPrincipal())
                .equals(Principal.decodeName(entry.getPrincipal())));
  }

  private static String computeDigest(String text) {
    return IdDigests.deriveId(List.of(text));
  }
}
