package dev.waybill.sql.bucket;

import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Set;

/**
 * Buckets that the planner may use.
 *
 * @param cachedGroupIds the file groups whose buckets the workers are believed to have cached
 * @param shuffledGroups the other file groups that the run has chosen to fill
 * @param isForPass whether other queries read the buckets at the same time
 */
public record BucketOffer(
    BucketLayout layout,
    Set<String> cachedGroupIds,
    List<FileGroup> shuffledGroups,
    boolean isForPass) {
  public BucketOffer(
      BucketLayout layout, Set<String> cachedGroupIds, List<FileGroup> shuffledGroups) {
    this(layout, cachedGroupIds, shuffledGroups, /* isForPass= */ true);
  }

  public BucketOffer withoutPass() {
    return new BucketOffer(layout, cachedGroupIds, shuffledGroups, /* isForPass= */ false);
  }

  /** Returns whether the buckets have all rows and columns of {@code request}. */
  public boolean canServe(ScanRequest request) {
    TableSnapshot table = request.files().getSnapshot();
    return layout.tableUri().equals(table.uri())
        && layout.columns().containsAll(request.columns())
        && request.columns().containsAll(layout.getKeys())
        && (!layout.dropsNullKeys() || request.nonNullColumns().containsAll(layout.getKeys()))
        && FileGroups.divideFiles(table, layout.groupRowCount()).containsAll(shuffledGroups)
        && selectGroups(request).stream().allMatch(this::hasGroup);
  }

  boolean hasGroup(FileGroup group) {
    return cachedGroupIds.contains(group.id()) || shuffledGroups.contains(group);
  }

  public List<FileGroup> selectGroups(ScanRequest request) {
    return FileGroups.selectGroups(request.files(), layout.groupRowCount());
  }

  /** Returns the source of a {@code request} that this offer can serve. */
  public BucketSource createSource(ScanRequest request) {
    return new BucketSource(
        layout,
        Lists.map(selectGroups(request), FileGroup::withoutSource),
        request.files().computeDigest());
  }
}
