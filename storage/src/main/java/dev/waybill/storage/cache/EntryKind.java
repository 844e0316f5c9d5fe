package dev.waybill.storage.cache;

/** What a hit on an unpinned entry saves, which decides from how many uses on it is stored. */
public enum EntryKind {
  /** Bytes of a remote file. Writing them costs a fraction of downloading them again. */
  DOWNLOAD(1),

  /** A column chunk of a local file. Transcoding costs about as much as a hit saves. */
  TRANSCODED_LOCAL_CHUNK(2),

  /**
   * A column chunk of a remote file. It replaces a {@link #DOWNLOAD}, which is usually smaller, so
   * a chunk that is read rarely would displace other downloads.
   */
  TRANSCODED_REMOTE_CHUNK(3);

  final int minUseCount;

  EntryKind(int minUseCount) {
    this.minUseCount = minUseCount;
  }
}
