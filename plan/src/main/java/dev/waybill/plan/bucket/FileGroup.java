package dev.waybill.plan.bucket;

import java.util.BitSet;
import java.util.Collection;

/**
 * Adjacent files of a snapshot, whose rows in one bucket are one cache entry.
 *
 * @param id a digest of the versions of the files, which does not depend on their indexes
 * @param endFileIndex exclusive
 * @param source lets a worker find out whether the files still exist
 */
public record FileGroup(
    String id, int startFileIndex, int endFileIndex, long rowCount, String source) {
  /** Returns this group for a reader of its entries. A source can have a hash of every file. */
  public FileGroup withoutSource() {
    return new FileGroup(id, startFileIndex, endFileIndex, rowCount, "");
  }

  /** Returns a group that only names cache entries. */
  public static FileGroup ofId(String id) {
    return new FileGroup(id, 0, 0, 0, "");
  }

  public static long sumRowCounts(Collection<FileGroup> groups) {
    return groups.stream().mapToLong(FileGroup::rowCount).sum();
  }

  public static BitSet collectFileIndexes(Collection<FileGroup> groups) {
    var fileIndexes = new BitSet();
    groups.forEach(group -> fileIndexes.set(group.startFileIndex, group.endFileIndex));
    return fileIndexes;
  }
}
