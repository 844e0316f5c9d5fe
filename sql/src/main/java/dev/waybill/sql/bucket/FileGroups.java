package dev.waybill.sql.bucket;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waybill.common.math.Hashes;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.GroupSources;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Divides the files of a snapshot into groups. A group ends after a file whose path has a larger
 * hash than that of any file within half a group's rows. Groups thus have similar sizes, and adding
 * or changing a file changes only its own group and, rarely, the adjacent ones.
 */
public final class FileGroups {
  private static final int MAX_CACHED_GROUPING_COUNT = 64;

  private static final Cache<List<Object>, List<FileGroup>> GROUPS =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_GROUPING_COUNT).build();

  private FileGroups() {}

  /** Returns groups of all files of {@code table}, with about {@code groupRowCount} rows each. */
  public static List<FileGroup> divideFiles(TableSnapshot table, long groupRowCount) {
    if (table.isRestricted()) {
      throw new IllegalArgumentException(
          "The snapshot of " + table.name() + " has only some of its files");
    }
    return GROUPS.get(
        List.of(table.getContentId(), groupRowCount),
        _ -> computeGroups(table.selectFiles(FileFilter.ALL_FILES), groupRowCount));
  }

  /** Returns the groups that contain one of {@code files}. */
  static List<FileGroup> selectGroups(FileSelection files, long groupRowCount) {
    BitSet fileIndexes = files.getFileIndexes();
    return Lists.filter(
        divideFiles(files.getSnapshot(), groupRowCount),
        group -> !fileIndexes.get(group.startFileIndex(), group.endFileIndex()).isEmpty());
  }

  private static BitSet findGroupEnds(FileSelection files, long minRowCount) {
    record FileEnd(int index, long rowOffset, long hash) {}
    var endIndexes = new BitSet();
    // The ends within minRowCount rows that no later hash exceeds, so their hashes descend.
    var window = new ArrayDeque<FileEnd>();
    files.visitFiles((file, fileIndex) -> {
      long rowOffset = file.rowCount() + (window.isEmpty() ? 0 : window.getLast().rowOffset());
      long hash = Hashes.hashLong(Hashes.hashLong(file.path().hashCode()));
      while (!window.isEmpty() && rowOffset - window.getFirst().rowOffset() >= minRowCount) {
        window.removeFirst();
      }
      while (!window.isEmpty() && window.getLast().hash() < hash) {
        endIndexes.clear(window.removeLast().index());
      }
      endIndexes.set(fileIndex + 1, window.isEmpty());
      window.addLast(new FileEnd(fileIndex + 1, rowOffset, hash));
    });
    // The last files form smaller groups, so appending a file invalidates fewer rows.
    window.forEach(end -> endIndexes.set(end.index()));
    return endIndexes;
  }

  private static List<FileGroup> computeGroups(FileSelection files, long groupRowCount) {
    BitSet endIndexes = findGroupEnds(files, groupRowCount / 2);
    endIndexes.set(files.getFileIndexes().length());
    List<FileGroup> groups = new ArrayList<>();
    int startIndex = 0;
    for (int endIndex : endIndexes.stream().toArray()) {
      var fileIndexes = new BitSet();
      fileIndexes.set(startIndex, endIndex);
      FileSelection group = files.retainFileIndexes(fileIndexes);
      groups.add(
          new FileGroup(
              group.computeDigest(),
              startIndex,
              endIndex,
              group.getRowCount(),
              GroupSources.describeFiles(group)));
      startIndex = endIndex;
    }
    return List.copyOf(groups);
  }
}
