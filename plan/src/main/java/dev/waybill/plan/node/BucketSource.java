package dev.waybill.plan.node;

import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import java.util.List;

/**
 * The buckets that a scan reads instead of files. They have more rows than the files that the scan
 * selects, and its filters reject those rows. The scheduler fills those that no worker holds.
 *
 * @param groups the groups that contain a selected file, without their sources
 * @param selectionDigest identifies the selected files
 */
public record BucketSource(BucketLayout layout, List<FileGroup> groups, String selectionDigest) {}
