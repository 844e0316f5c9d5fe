package dev.waybill.storage.table;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata of an Iceberg table says besides its rows.
 *
 * @param partitioning each partition field, as {@code PARTITIONED BY} spells it
 * @param snapshots oldest first, without those that only record an alteration
 * @param log each time at which a snapshot became current
 */
public record TableHistory(
    Map<String, String> properties,
    Map<String, String> commentsByColumn,
    List<String> requiredNames,
    List<String> partitioning,
    List<Commit> snapshots,
    List<LogEntry> log,
    List<Reference> references) {
  /**
   * The summary entry of the snapshot that an alteration adds, by which a later leader finds its
   * commit.
   */
  public static final String ALTERATION_PROPERTY = "waybill.alteration";

  /** Its value if a column has other values afterwards. */
  public static final String HIDES_VALUES = "hides-values";

  /** One snapshot. */
  public record Commit(
      Instant time,
      long id,
      @Nullable Long parentId,
      String operation,
      String manifestList,
      Map<String, String> summary) {}

  /** One change of the current snapshot. */
  public record LogEntry(
      Instant time, long snapshotId, @Nullable Long parentId, boolean isCurrentAncestor) {}

  /** A branch or a tag. */
  public record Reference(
      String name, boolean isBranch, long snapshotId, @Nullable Long maxAgeMillis) {}
}
