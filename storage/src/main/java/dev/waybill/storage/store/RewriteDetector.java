package dev.waybill.storage.store;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.waybill.storage.store.FileVersions.FileStatus;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Detects a file that was rewritten with its former size and modification time. Workers on other
 * hosts cannot, because they do not compare its change time and inode. Thread-safe.
 */
public final class RewriteDetector {
  private static final int MAX_OBSERVATION_COUNT = 4096;

  /** A digest of a file's content, and the earliest version that is known to have it. */
  private record Observation(String version, HashCode digest) {}

  private final WeightedCache<Path, Observation> observations =
      new WeightedCache<>(MAX_OBSERVATION_COUNT, _ -> 1);

  /**
   * Throws INPUT_CHANGED if {@code path} may be such a rewrite of {@code listed}. Repeated changes
   * of only the file's attributes cause one error.
   */
  public void verifyFile(Path path, ObjectInfo listed) {
    FileStatus status;
    try {
      status = FileVersions.readStatus(path);
    } catch (IOException _) {
      // Every reader of a missing file detects that itself.
      return;
    }
    if (status.size() == listed.size()
        && FileVersions.differsOnlyLocally(listed.version(), status.version())
        && !hasListedContent(path, listed.version(), status.version())) {
      throw ObjectStores.createInputChangedError(path.toString(), "modified");
    }
  }

  private boolean hasListedContent(Path path, String listedVersion, String currentVersion) {
    HashCode digest;
    try {
      digest = MoreFiles.asByteSource(path).hash(Hashing.murmur3_128());
    } catch (IOException _) {
      return false;
    }
    Observation earlier = observations.get(path);
    if (earlier != null && earlier.digest().equals(digest)) {
      return FileVersions.parseChangeNanos(earlier.version())
          <= FileVersions.parseChangeNanos(listedVersion);
    }
    observations.put(path, new Observation(currentVersion, digest));
    return false;
  }
}
