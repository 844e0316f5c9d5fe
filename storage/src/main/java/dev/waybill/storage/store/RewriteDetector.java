package dev.waybill.storage.store;

import dev.waybill.storage.store.FileVersions.FileStatus;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Detects a file that was rewritten with its former size and modification time. Workers on other
 * hosts cannot, because they do not compare its change time and inode.
 */
public final class RewriteDetector {
  private RewriteDetector() {}

  /**
   * Throws INPUT_CHANGED if {@code path} may be such a rewrite of {@code listed}. That includes a
   * change of only its attributes, because equal content does not show what readers saw meanwhile.
   */
  public static void verifyFile(Path path, ObjectInfo listed) {
    FileStatus status;
    try {
      status = FileVersions.readStatus(path);
    } catch (IOException _) {
      // Every reader of a missing file detects that itself.
      return;
    }
    if (status.size() == listed.size()
        && FileVersions.differsOnlyLocally(listed.version(), status.version())) {
      throw ObjectStores.createInputChangedError(path.toString(), "modified");
    }
  }
}
