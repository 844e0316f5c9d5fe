package dev.waybill.coordinator.write;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.storage.listing.TableFiles;
import dev.waybill.storage.store.ObjectStore;
import java.util.List;

/**
 * Keeps a repeated write of a plain directory from deleting another writer's rows.
 *
 * <p>A directory has no history, so the name of each file that a run writes identifies the run and
 * its user. A repeated write may delete only data files with that name.
 */
final class DirectoryOwnership {
  private DirectoryOwnership() {}

  /** Returns the part of a file name that identifies the run, or "" without a run id. */
  static String formatOwnerTag(Submission submission) {
    return submission.getRunOwnerId().isEmpty() ? "" : "-" + submission.getRunOwnerId();
  }

  /**
   * Throws if {@code submission} repeats a write, and its run did not write a deleted data file.
   */
  static void verifyDeletion(
      Submission submission, ObjectStore directory, List<String> deletedKeys) {
    if (!submission.hasRepeatedWrite()) {
      return;
    }
    String ownerTag = formatOwnerTag(submission);
    for (String key : deletedKeys) {
      String name = WriteCleanup.getFileName(key);
      if (!TableFiles.isHidden(name) && (ownerTag.isEmpty() || !name.contains(ownerTag))) {
        throw new WaybillException(
            ErrorCode.WRITE_ALREADY_COMMITTED,
            "This run already committed the statement, and repeating it would delete %s, which the run did not write. Use --keep-writes without --rerun to accept the earlier write, or another run id to replace the file"
                .formatted(directory.resolveUri(key)));
      }
    }
  }
}
