package dev.waybill.coordinator.state;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.setting.SettingParsers;
import dev.waybill.coordinator.migration.Version1Records;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CatalogVersion;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.sql.frontend.parser.TableReferences;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables and views that statements have created, by lower-case name. */
public record Catalog(Map<String, CatalogEntry> entries) {
  private static final int MAX_ANCESTOR_COUNT = 1000;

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
  public Optional<String> findTableOwnedBy(QueryId queryId) {
    return entries.values().stream()
        .filter(entry -> entry.hasTable() && entry.getQueryId().equals(queryId.value()))
        .map(CatalogEntry::getName)
        .findAny();
  }

  /** Returns the table or view that {@code queryId} created, under its current name. */
  public Optional<CatalogEntry> findEntryCreatedBy(QueryId queryId) {
    return entries.values().stream()
        .filter(entry -> entry.getQueryId().equals(queryId.value()))
        .findAny();
  }

  /** Returns a copy in which {@code name} has {@code entry}, or is absent if that is null. */
  public Catalog withEntry(String name, @Nullable CatalogEntry entry) {
    Map<String, CatalogEntry> changedEntries = new HashMap<>(entries);
    changedEntries.compute(name, (_, _) -> entry);
    return new Catalog(changedEntries);
  }

  /**
   * Returns whether {@code change} has an effect, or throws if it conflicts with this catalog. A
   * statement may replace what an earlier statement with the same run key created, unless another
   * run has modified it.
   */
  public boolean validateChange(CatalogChange change, Submission submission) {
    CatalogEntry existing = entries.get(change.getName());
    if (change.getIsExternal() || change.getIsInPlace()) {
      // The commit has compared the table's own metadata.
      return true;
    }
    if (!change.getSourceName().isEmpty()) {
      return validateRename(change, submission);
    } else if (isSchema(change.getName())
        && change.getIsDrop()
        && !listMembers(change.getName()).isEmpty()) {
      if (!change.getCascades()) {
        throw new WaybillException(
            ErrorCode.INVALID_QUERY,
            "The %s is not empty; CASCADE drops its tables and views"
                .formatted(describeObject(change.getName(), false)));
      }
      verifyRemoval(change, submission);
      return true;
    }
    if (!change.getBaseQueryId().isEmpty()
        && (existing == null
            || !existing.getQueryId().equals(change.getBaseQueryId())
            || !existing.getState().getContentId().equals(change.getBaseContentId()))) {
      throw new WaybillException(
          ErrorCode.INPUT_CHANGED,
          "Another statement changed the table " + change.getName() + " while this one read it");
    }
    if (existing == null) {
      if (change.getIsDrop() && !change.getIsConditional()) {
        throw new WaybillException(
            ErrorCode.TABLE_NOT_FOUND,
            "The %s does not exist"
                .formatted(describeObject(change.getName(), change.getIsView())));
      }
      return !change.getIsDrop();
    }
    String runKey = submission.getRunKey();
    boolean isRerun =
        runKey.equals(existing.getOriginRunKey())
            && isWrittenOnlyByRun(
                existing, runKey, Principal.decodeName(submission.getPrincipal()));
    if (!change.getIsDrop() && !change.getReplacesExisting() && !isRerun) {
      if (change.getIsConditional()) {
        return false;
      }
      throw new WaybillException(
          ErrorCode.TABLE_ALREADY_EXISTS,
          "The %s already exists"
              .formatted(describeObject(change.getName(), existing.hasViewText())));
    }
    if (existing.hasViewText() != change.getIsView() && !mayReplaceOtherKind(change, submission)) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "%s is a %s, not a %s"
              .formatted(
                  change.getName(),
                  describeKind(existing.hasViewText()),
                  describeKind(change.getIsView())));
    }
    verifyRemoval(change, submission);
    return true;
  }

  /** A repeated write removes only what its own run wrote, unless it reads what it replaces. */
  private void verifyRemoval(CatalogChange change, Submission submission) {
    if (!submission.hasRepeatedWrite() || !change.getBaseQueryId().isEmpty()) {
      return;
    }
    for (CatalogEntry entry : listRemovedEntries(change)) {
      if (!isWrittenOnlyByRun(
          entry, submission.getRunKey(), Principal.decodeName(submission.getPrincipal()))) {
        throw new WaybillException(
            ErrorCode.WRITE_ALREADY_COMMITTED,
            "This run already committed the statement, and repeating it would discard another run's writes to %s. Use --keep-writes to accept the earlier write, or another run id to replace them"
                .formatted(entry.getName()));
      }
    }
  }

  /** Returns the refusal of a repeated write whose target another writer has since created. */
  public static WaybillException createForeignTableError(String name) {
    return new WaybillException(
        ErrorCode.TABLE_ALREADY_EXISTS,
        "This run already committed the statement, and %s was since created outside the run. Drop it, or use another run id. CREATE TEMPORARY TABLE and CREATE TEMPORARY VIEW keep staging data private to a run id"
            .formatted(name));
  }

  /**
   * Returns whether {@code name} has the form {@code SCHEMA.*}. Such an entry has no definition.
   */
  public static boolean isSchema(String name) {
    return name.endsWith(TableReferences.SCHEMA_SUFFIX);
  }

  /** Returns whether {@code name} is that of a table or view in the schema {@code SCHEMA.*}. */
  public static boolean isInSchema(String name, String schemaEntryName) {
    return !isSchema(name)
        && name.startsWith(schemaEntryName.substring(0, schemaEntryName.length() - 1));
  }

  /** Returns whether {@code name} is a table that describes the catalog, filtered by rights. */
  public static boolean isInformationTable(String name) {
    return name.matches("information_schema\\.(schemata|tables|columns)");
  }

  /** Returns the entries that {@code change} drops or replaces. */
  public List<CatalogEntry> listRemovedEntries(CatalogChange change) {
    return Stream.concat(
            Stream.ofNullable(change.getIsInPlace() ? null : entries.get(change.getName())),
            change.getCascades() ? listMembers(change.getName()).stream() : Stream.empty())
        .toList();
  }

  private List<CatalogEntry> listMembers(String schemaEntryName) {
    return entries.values().stream()
        .filter(entry -> isInSchema(entry.getName(), schemaEntryName))
        .sorted(Comparator.comparing(CatalogEntry::getName))
        .toList();
  }

  /** The source must be the version that was planned, and a rename never replaces its target. */
  private boolean validateRename(CatalogChange change, Submission submission) {
    CatalogEntry target = entries.get(change.getName());
    if (target != null) {
      throw new WaybillException(
          ErrorCode.TABLE_ALREADY_EXISTS,
          "The %s already exists"
              .formatted(describeObject(target.getName(), target.hasViewText())));
    }
    return validateChange(
        change.toBuilder()
            .setName(change.getSourceName())
            .clearSourceName()
            .setIsDrop(true)
            .build(),
        submission);
  }

  /** Returns the catalog after the change of {@code summary}. */
  public Catalog applyChange(QuerySummary summary) {
    CatalogChange change = summary.getCatalogChange();
    Map<String, CatalogEntry> changedEntries = new HashMap<>(entries);
    if (change.getIsDrop()) {
      listRemovedEntries(change).forEach(entry -> changedEntries.remove(entry.getName()));
    } else if (!change.getSourceName().isEmpty()) {
      // A repaired log may lack the source.
      Optional.ofNullable(changedEntries.remove(change.getSourceName()))
          .ifPresent(source ->
              changedEntries.put(
                  change.getName(),
                  markWriter(source, summary.getSubmission()).setName(change.getName()).build()));
    } else {
      changedEntries.put(
          change.getName(), change.getIsInPlace() ? modifyEntry(summary) : createEntry(summary));
    }
    return new Catalog(changedEntries);
  }

  /** Returns a reference to the current version of {@code name}, which may be absent. */
  public CatalogVersion getVersion(String name) {
    CatalogEntry entry = entries.get(name);
    if (entry == null
        || entry.getDefinitionCase() == CatalogEntry.DefinitionCase.DEFINITION_NOT_SET) {
      return CatalogVersion.getDefaultInstance();
    }
    var version = CatalogVersion.newBuilder();
    if (entry.hasState()) {
      version.setState(entry.getState());
    }
    return (entry.hasViewText()
            ? version.setViewText(entry.getViewText())
            : version.setTableQueryId(entry.getQueryId()))
        .build();
  }

  /** Returns the current version of {@code name}, marked as one that the run did not commit. */
  public CatalogVersion observeVersion(String name) {
    return getVersion(name).toBuilder().setIsObserved(true).build();
  }

  /**
   * Adds to {@code change} the identity of the entry that it drops, or that it reads and replaces.
   */
  public CatalogChange bindChange(CatalogChange change, boolean readsTarget) {
    if (!change.getSourceName().isEmpty()) {
      CatalogEntry source = Objects.requireNonNull(entries.get(change.getSourceName()));
      CatalogChange.Builder rename =
          change.toBuilder()
              .setBaseQueryId(source.getQueryId())
              .setBaseContentId(source.getState().getContentId());
      return (source.hasState() ? rename.setState(source.getState()) : rename).build();
    }
    CatalogEntry existing =
        entries.getOrDefault(change.getName(), CatalogEntry.getDefaultInstance());
    return change.toBuilder()
        .setBaseQueryId(readsTarget ? existing.getQueryId() : "")
        .setBaseContentId(readsTarget ? existing.getState().getContentId() : "")
        .setDroppedRunKey(change.getIsDrop() ? existing.getRunKey() : "")
        .build();
  }

  /**
   * Adds to the modification in place of {@code summary} the table that it applies to, and its
   * content id.
   */
  public CatalogChange bindModification(QuerySummary summary) {
    CatalogChange.Builder change = summary.getCatalogChange().toBuilder();
    CatalogEntry base = getModifiedEntry(summary);
    change
        .getStateBuilder()
        .setContentId(combineContentIds(computeContentId(summary), getContentId(base)));
    return change.setBaseQueryId(base.getQueryId()).build();
  }

  /** Returns the id of the rows of {@code entry}, which a repeated run reproduces. */
  public static String getContentId(CatalogEntry entry) {
    return isModified(entry) ? entry.getState().getContentId() : entry.getContentId();
  }

  /** Returns whether a statement has modified {@code entry} in place. */
  public static boolean isModified(CatalogEntry entry) {
    return !entry.getState().getContentId().isEmpty();
  }

  /** Returns the query that created the entry that {@code write} created or modified. */
  public static QueryId getCreatorId(QuerySummary write) {
    CatalogChange change = write.getCatalogChange();
    return change.getIsInPlace() || !change.getSourceName().isEmpty()
        ? new QueryId(change.getBaseQueryId())
        : QueryRecords.getQueryId(write);
  }

  /** Returns the version of an Iceberg table that {@code write} committed. */
  public static Optional<CatalogVersion> findWrittenVersion(QuerySummary write) {
    if (write.getCatalogChange().getIsDrop() && write.getCatalogChange().getIsExternal()) {
      return Optional.of(CatalogVersion.newBuilder().setIsDropped(true).build());
    }
    return Optional.of(write.getCatalogChange())
        .filter(change -> change.hasState() && !change.getIsDrop())
        .map(change ->
            CatalogVersion.newBuilder()
                .setTableQueryId(getCreatorId(write).value())
                .setState(change.getState())
                .build());
  }

  /**
   * Returns the content id of the table after {@code write}, or an empty text if that is unknown.
   */
  public static String findWrittenContentId(QuerySummary write) {
    CatalogChange change = write.getCatalogChange();
    return change.getBaseQueryId().isEmpty() && change.hasState()
        ? computeContentId(write)
        : change.getState().getContentId();
  }

  /**
   * Returns the input ids from which the content id of {@code write} derives. A repetition keeps
   * those of equivalent inputs, so that the readers of its table are unchanged.
   */
  public static Map<String, String> getDefiningInputIds(QuerySummary write) {
    Map<String, String> inputIds = new TreeMap<>(write.getContentIdsByInputMap());
    inputIds.replaceAll((name, id) -> {
      String earlierId =
          write.getSubmission().getRepeatedWrite().getContentIdsByInputOrDefault(name, id);
      return InputIdentity.areEquivalent(earlierId, id) ? earlierId : id;
    });
    return inputIds;
  }

  /** Returns the queries that created {@code entry} and its ancestors, newest first. */
  public static List<QueryId> listVersions(CatalogEntry entry) {
    return Stream.concat(Stream.of(entry.getQueryId()), entry.getAncestorQueryIdsList().stream())
        .map(QueryId::new)
        .toList();
  }

  /** Returns whether the run of {@code runKey} wrote {@code entry} and all of its ancestors. */
  public static boolean isWrittenOnlyByRun(CatalogEntry entry, String runKey, Principal principal) {
    return !entry.getSpansRuns()
        && principal.equals(Principal.decodeName(entry.getPrincipal()))
        && RunId.isSameRun(runKey, entry.getRunKey())
        && RunId.isSameRun(runKey, entry.getOriginRunKey());
  }

  private CatalogEntry createEntry(QuerySummary summary) {
    CatalogChange change = summary.getCatalogChange();
    Submission submission = summary.getSubmission();
    var entry =
        CatalogEntry.newBuilder()
            .setName(change.getName())
            .setIsUnordered(change.getIsUnordered())
            .putAllComparisonTypes(change.getComparisonTypesMap())
            .setQueryId(submission.getQueryId())
            .setRunKey(submission.getRunKey())
            .setPrincipal(submission.getPrincipal())
            .setCreationTimeMillis(submission.getTimeMillis())
            .setContentId(computeContentId(summary));
    CatalogEntry base = change.getBaseQueryId().isEmpty() ? null : entries.get(change.getName());
    entry.setOriginRunKey(base == null ? submission.getRunKey() : base.getOriginRunKey());
    if (!Version1Records.hasVersion1(submission)) {
      entry.setKeyedVersionCount(base == null ? 1 : base.getKeyedVersionCount() + 1);
    }
    if (base != null) {
      String baseContentId =
          Version3Records.lacksOwner(submission) ? base.getContentId() : getContentId(base);
      entry
          .setSpansRuns(
              !isWrittenOnlyByRun(
                  base, submission.getRunKey(), Principal.decodeName(submission.getPrincipal())))
          .setContentId(combineContentIds(entry.getContentId(), baseContentId))
          .addAncestorQueryIds(base.getQueryId());
      base.getAncestorQueryIdsList().stream()
          .limit(MAX_ANCESTOR_COUNT - 1)
          .forEach(entry::addAncestorQueryIds);
    }
    if (isSchema(change.getName())) {
      return entry.build();
    } else if (change.getIsView()) {
      entry.setViewText(change.getViewText());
    } else if (!change.hasState()) {
      entry.setTable(summary.getResult());
    } else if (change.getIsExternal()) {
      entry.setState(change.getState());
    } else {
      entry.setState(change.getState()).setTable(SavedResult.getDefaultInstance());
    }
    return entry.build();
  }

  private CatalogEntry modifyEntry(QuerySummary summary) {
    return markWriter(getModifiedEntry(summary), summary.getSubmission())
        .setState(summary.getCatalogChange().getState())
        .build();
  }

  private static CatalogEntry.Builder markWriter(CatalogEntry base, Submission submission) {
    return base.toBuilder()
        .setSpansRuns(
            !isWrittenOnlyByRun(
                base, submission.getRunKey(), Principal.decodeName(submission.getPrincipal())));
  }

  /** An external table that another engine created gets its entry from its first modification. */
  private CatalogEntry getModifiedEntry(QuerySummary summary) {
    String name = summary.getCatalogChange().getName();
    return entries.getOrDefault(
        name,
        CatalogEntry.newBuilder()
            .setName(name)
            .setQueryId(summary.getSubmission().getQueryId())
            .setKeyedVersionCount(1)
            .setSpansRuns(true)
            .build());
  }

  private static String describeObject(String name, boolean isView) {
    return isSchema(name)
        ? "schema " + name.substring(0, name.lastIndexOf('.'))
        : describeKind(isView) + " " + name;
  }

  private static String describeKind(boolean isView) {
    return isView ? "view" : "table";
  }

  /** Returns an id that is equal whenever a statement of a run is repeated on the same inputs. */
  private static String computeContentId(QuerySummary summary) {
    Submission submission = summary.getSubmission();
    if (submission.getStatementDigest().isEmpty()) {
      return Version1Records.getContentId(submission);
    }
    List<String> parts =
        new ArrayList<>(List.of(submission.getRunKey(), submission.getStatementDigest()));
    long clockKey = submission.getRepeatedWrite().getClockKey();
    for (Map.Entry<String, String> input : getDefiningInputIds(summary).entrySet()) {
      String id = InputIdentity.parseText(input.getValue()).selectionId();
      parts.addAll(List.of(input.getKey(), ClockKeys.removeKey(id)));
      clockKey = Math.max(clockKey, ClockKeys.getKey(id));
    }
    return ClockKeys.advanceKey(IdDigests.deriveId(parts), clockKey);
  }

  private static String combineContentIds(String writeId, String baseId) {
    return ClockKeys.advanceKey(
        IdDigests.deriveId(List.of(ClockKeys.removeKey(writeId), ClockKeys.removeKey(baseId))),
        Math.max(ClockKeys.getKey(writeId), ClockKeys.getKey(baseId)));
  }

  /** A view that replaced the table that it reads would have no rows to read. */
  private static boolean mayReplaceOtherKind(CatalogChange change, Submission submission) {
    return change.getReplacesExisting()
        && SettingParsers.parseBoolean(
            submission.getSettingsOrDefault(QuerySettings.REPLACE_ANY_KIND.key(), "false"))
        && !(change.getIsView() && submission.getReadNamesList().contains(change.getName()));
  }
}
