package dev.waybill.plan.bucket;

import dev.waybill.common.type.Field;
import java.util.List;

/**
 * A division of some columns of a table into buckets by the hash of a key. Workers cache whole
 * buckets, so a join, aggregate or window on that key reads them without a shuffle.
 *
 * @param id a digest of the table, the other components and the settings that affect its values
 * @param columns the stored columns, of which the first {@code keyCount} are the key
 * @param bucketCount a power of two. A task reads one bucket
 * @param sliceCount a power of two: the ranges of the hash into which each bucket is divided
 * @param groupRowCount the mean size of a {@link FileGroup}
 * @param dropsNullKeys whether rows with a NULL in the key are omitted
 */
public record BucketLayout(
    String id,
    String tableUri,
    List<Field> columns,
    int keyCount,
    int bucketCount,
    int sliceCount,
    long groupRowCount,
    boolean dropsNullKeys) {
  public List<Field> getKeys() {
    return columns.subList(0, keyCount);
  }

  public BucketLayout withId(String newId) {
    return new BucketLayout(
        newId, tableUri, columns, keyCount, bucketCount, sliceCount, groupRowCount, dropsNullKeys);
  }

  /** Returns a name of the file group {@code groupId} that differs between layouts. */
  public String getGroupKey(String groupId) {
    return id + groupId;
  }

  /** Returns the largest partition count of a query that reads the buckets. */
  public int getMaxPartitionCount() {
    return bucketCount * sliceCount;
  }
}
