package dev.waybill.coordinator.write;

import com.google.common.base.Splitter;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.WritePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;

/**
 * The writes to a table and their effects. A CREATE that reads a built-in table deletes its
 * snapshots, so it lists their writes in the summary of the new table's first snapshot.
 */
final class WriteHistory {
  private static final String REWRITE_PROPERTY = "waybill.rewrite-v1";
  private static final String EARLIER_WRITES_PROPERTY = "waybill.earlier-writes-v1";
  private static final int MAX_EARLIER_WRITE_COUNT = 200;

  /** The names are stored. */
  enum Effect {
    NONE,
    APPEND,
    /** An append after which the table has no duplicate rows. */
    DISTINCT_APPEND,
    REMOVAL,
    UNKNOWN
  }

  /**
   * One committed write.
   *
   * @param ownerId identifies its run, or is empty
   * @param keyColumnId with {@code keyValueId}, those of its {@link WritePlan}
   */
  record Write(
      long snapshotId, String ownerId, Effect effect, String keyColumnId, String keyValueId) {
    boolean isOwnedBy(Submission submission) {
      return !ownerId.isEmpty()
          && (ownerId.equals(submission.getRunOwnerId())
              || ownerId.equals(digestRunId(submission.getRunKey())));
    }

    /** Returns whether this write and {@code plan} are known to change different rows. */
    boolean isDisjointFrom(WritePlan plan) {
      return effect == Effect.NONE
          || (effect == Effect.DISTINCT_APPEND
              && plan.getRowCopy() == WritePlan.RowCopy.DISTINCT_ROWS)
          || (!keyColumnId.isEmpty()
              && keyColumnId.equals(plan.getKeyColumnId())
              && !keyValueId.equals(plan.getKeyValueId()));
    }

    private static Write parseText(String text) {
      List<String> parts = Splitter.on(':').splitToList(text);
      return new Write(
          Long.parseLong(parts.get(0)),
          parts.get(1),
          Effect.valueOf(parts.get(2)),
          parts.get(3),
          parts.get(4));
    }

    private String formatText() {
      return String.join(
          ":", Long.toString(snapshotId), ownerId, effect.name(), keyColumnId, keyValueId);
    }
  }

  private WriteHistory() {}

  /**
   * Returns the summary entries of a CREATE that reads its table.
   *
   * @param deletedSnapshots the history that the CREATE deletes, newest first
   */
  static Map<String, String> describeRewrite(WritePlan plan, List<Snapshot> deletedSnapshots) {
    Effect effect =
        switch (plan.getRowCopy()) {
          case ALL_ROWS -> Effect.APPEND;
          case DISTINCT_ROWS ->
              plan.getHasDistinctOutput() ? Effect.DISTINCT_APPEND : Effect.APPEND;
          default -> Effect.REMOVAL;
        };
    List<Write> writes =
        listWrites(deletedSnapshots).stream().limit(MAX_EARLIER_WRITE_COUNT).toList();
    // No repetition needs the writes before the first one of a run.
    List<Write> requiredWrites =
        writes.reversed().stream().dropWhile(write -> write.ownerId.isEmpty()).toList().reversed();
    return Map.of(
        REWRITE_PROPERTY,
        String.join(":", effect.name(), plan.getKeyColumnId(), plan.getKeyValueId()),
        EARLIER_WRITES_PROPERTY,
        requiredWrites.stream().map(Write::formatText).collect(Collectors.joining(",")));
  }

  /** Returns the writes of {@code snapshots} and the known ones before them, both newest first. */
  static List<Write> listWrites(List<Snapshot> snapshots) {
    if (snapshots.isEmpty()) {
      return List.of();
    }
    List<Write> writes = new ArrayList<>();
    snapshots.forEach(snapshot -> writes.add(describeSnapshot(snapshot)));
    Snapshot oldest = snapshots.getLast();
    if (oldest.parentId() != null) {
      writes.add(new Write(oldest.parentId(), "", Effect.UNKNOWN, "", ""));
    }
    Splitter.on(',')
        .omitEmptyStrings()
        .split(LaterWrites.getSummary(oldest).getOrDefault(EARLIER_WRITES_PROPERTY, ""))
        .forEach(text -> writes.add(Write.parseText(text)));
    return writes;
  }

  private static Write describeSnapshot(Snapshot snapshot) {
    Map<String, String> summary = LaterWrites.getSummary(snapshot);
    String ownerId = summary.getOrDefault(LaterWrites.RUN_OWNER_PROPERTY, "");
    if (ownerId.isEmpty()) {
      ownerId = digestRunId(summary.getOrDefault(LaterWrites.RUN_KEY_PROPERTY, ""));
    }
    String rewrite = summary.get(REWRITE_PROPERTY);
    return rewrite == null
        ? new Write(snapshot.snapshotId(), ownerId, classifySnapshot(snapshot), "", "")
        : Write.parseText(snapshot.snapshotId() + ":" + ownerId + ":" + rewrite);
  }

  private static Effect classifySnapshot(Snapshot snapshot) {
    Map<String, String> summary = LaterWrites.getSummary(snapshot);
    if (DataOperations.REPLACE.equals(snapshot.operation())) {
      return Effect.NONE;
    } else if (snapshot.parentId() == null) {
      return Effect.UNKNOWN;
    } else if (!summary.containsKey(SnapshotSummary.CHANGED_PARTITION_COUNT_PROP)) {
      // Another engine may omit the counts.
      return DataOperations.APPEND.equals(snapshot.operation()) ? Effect.APPEND : Effect.REMOVAL;
    } else if (hasCount(summary, SnapshotSummary.DELETED_FILES_PROP)
        || hasCount(summary, SnapshotSummary.ADDED_DELETE_FILES_PROP)) {
      return Effect.REMOVAL;
    }
    return hasCount(summary, SnapshotSummary.ADDED_FILES_PROP) ? Effect.APPEND : Effect.NONE;
  }

  private static boolean hasCount(Map<String, String> summary, String property) {
    return !summary.getOrDefault(property, "0").equals("0");
  }

  /** Identifies the owner of a snapshot before log format 4, which has only a run key. */
  private static String digestRunId(String runKey) {
    return RunId.parseRunKey(runKey)
        .map(runId -> IdDigests.deriveId(List.of(runId.toString())))
        .orElse("");
  }
}
