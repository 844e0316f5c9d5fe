package dev.waybill.coordinator.state;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.QuerySummary;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The tables and views that statements have created, by lower-case name. */
public record Catalog(Map<String, CatalogEntry> entries) {
  public Catalog {
    entries = Map.copyOf(entries);
  }

  /** Returns the query text of each view. */
  public Map<String, String> getViews() {
    return entries.values().stream()
        .filter(CatalogEntry::hasViewText)
        .collect(Collectors.toMap(CatalogEntry::getName, CatalogEntry::getViewText));
  }

  /** Returns the name of the table that consists of the result files of {@code queryId}. */
  public Optional<String> findTableOwnedBy(String queryId) {
    return entries.values().stream()
        .filter(entry -> entry.hasTable() && entry.getQueryId().equals(queryId))
        .map(CatalogEntry::getName)
        .findAny();
  }

  /**
   * Returns whether {@code change} has an effect, or throws if it conflicts with this catalog. A
   * statement may replace what an earlier statement with the same {@code runKey} created.
   */
  public boolean validateChange(CatalogChange change, String runKey) {
    CatalogEntry existing = entries.get(change.getName());
    if (existing == null) {
      if (change.getIsDrop() && !change.getIsConditional()) {
        throw new WaybillException(
            ErrorCode.TABLE_NOT_FOUND,
            "The %s %s does not exist"
                .formatted(describeKind(change.getIsView()), change.getName()));
      }
      return !change.getIsDrop();
    }
    boolean isRerun = !runKey.isEmpty() && runKey.equals(existing.getRunKey());
    if (!change.getIsDrop() && !change.getReplacesExisting() && !isRerun) {
      if (change.getIsConditional()) {
        return false;
      }
      throw new WaybillException(
          ErrorCode.TABLE_ALREADY_EXISTS,
          "The %s %s already exists"
              .formatted(describeKind(existing.hasViewText()), change.getName()));
    }
    if (existing.hasViewText() != change.getIsView()) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "%s is a %s, not a %s"
              .formatted(
                  change.getName(),
                  describeKind(existing.hasViewText()),
                  describeKind(change.getIsView())));
    }
    return true;
  }

  /** Returns the catalog after the change of {@code summary}. */
  public Catalog applyChange(QuerySummary summary) {
    CatalogChange change = summary.getCatalogChange();
    Map<String, CatalogEntry> changedEntries = new HashMap<>(entries);
    if (change.getIsDrop()) {
      changedEntries.remove(change.getName());
    } else {
      var entry =
          change.getIsView()
              ? CatalogEntry.newBuilder().setViewText(change.getViewText())
              : CatalogEntry.newBuilder().setTable(summary.getResult());
      entry
          .setName(change.getName())
          .setQueryId(summary.getSubmission().getQueryId())
          .setRunKey(summary.getSubmission().getRunKey());
      changedEntries.put(change.getName(), entry.build());
    }
    return new Catalog(changedEntries);
  }

  /** Returns false if a later statement has undone the catalog change of {@code summary}. */
  public boolean reflectsQuery(QuerySummary summary) {
    if (!summary.hasCatalogChange()) {
      return true;
    }
    CatalogEntry entry = entries.get(summary.getCatalogChange().getName());
    return entry == null
        ? summary.getCatalogChange().getIsDrop()
        : entry.getQueryId().equals(summary.getSubmission().getQueryId());
  }

  private static String describeKind(boolean isView) {
    return isView ? "view" : "table";
  }
}
