package dev.waybill.storage.store;

import dev.waybill.common.math.ContentDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The versions of files in a file system: {@code MODIFICATION_TIME:CHANGE_TIME-INODE@OBSERVER}.
 *
 * <p>A program can restore a file's size and modification time, but not its change time and inode.
 * Those differ between the copies that hosts may hold of one table, so they are compared only by
 * the observer (a host name and a device) that recorded them.
 */
public final class FileVersions {
  private static final String ATTRIBUTE_NAMES =
      "unix:size,lastModifiedTime,ctime,ino,dev,isDirectory,isRegularFile";
  private static final String HOST_ID = ContentDigest.computeId(readHostName()).substring(0, 8);

  /** The attributes of a path, after following symbolic links. */
  record FileStatus(
      boolean isDirectory, boolean isRegularFile, long size, String version, Instant changeTime) {}

  private FileVersions() {}

  /** Returns the part of {@code version} that is equal on all hosts that share the file. */
  public static String removeObserver(String version) {
    int separatorIndex = version.indexOf('@');
    return separatorIndex < 0 ? version : version.substring(0, separatorIndex);
  }

  /** Returns an empty text if {@code version} does not depend on the host. */
  public static String getObserver(String version) {
    return version.startsWith(ObjectInfo.IMMUTABLE_PREFIX)
        ? ""
        : version.substring(removeObserver(version).length());
  }

  public static Instant parseModificationTime(String version) {
    return Instant.EPOCH.plusNanos(Long.parseLong(version.substring(0, version.indexOf(':'))));
  }

  static FileStatus readStatus(Path path) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(path, ATTRIBUTE_NAMES);
    Function<String, Object> attribute = name -> Objects.requireNonNull(attributes.get(name));
    String version =
        ((FileTime) attribute.apply("lastModifiedTime")).to(TimeUnit.NANOSECONDS)
            + ":"
            + Long.toHexString(((FileTime) attribute.apply("ctime")).to(TimeUnit.NANOSECONDS))
            + "-"
            + Long.toHexString((Long) attribute.apply("ino"))
            + "@"
            + HOST_ID
            + Long.toHexString((Long) attribute.apply("dev"));
    return new FileStatus(
        (Boolean) attribute.apply("isDirectory"),
        (Boolean) attribute.apply("isRegularFile"),
        (Long) attribute.apply("size"),
        version,
        ((FileTime) attribute.apply("ctime")).toInstant());
  }

  /**
   * Returns a name of the content of this host's {@code path}. It is empty if the file is
   * inaccessible, or so new that a further change could have the same change time.
   */
  static Optional<String> findContentId(Path path) {
    try {
      Instant now = Instant.now();
      FileStatus status = readStatus(path);
      long resolutionMillis = status.changeTime().get(ChronoField.NANO_OF_SECOND) == 0 ? 2000 : 20;
      return status.changeTime().plusMillis(resolutionMillis).isBefore(now)
          ? Optional.of(status.size() + ":" + removeObserver(status.version()) + path)
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns whether {@code actual}, from this host, is {@code expected}, from any host. */
  static boolean isSameVersion(String expected, String actual) {
    if (expected.startsWith(ObjectInfo.IMMUTABLE_PREFIX)) {
      return true;
    }
    return expected.endsWith(actual.substring(actual.indexOf('@')))
        ? expected.equals(actual)
        : hasSameModificationTime(expected, actual);
  }

  /**
   * Returns whether the versions differ, but another host would consider them the same. It ignores
   * the observer, because the file index keeps that of a former leader for an unchanged file.
   */
  static boolean differsOnlyLocally(String expected, String actual) {
    return hasSameModificationTime(expected, actual)
        && !removeObserver(expected).equals(removeObserver(actual));
  }

  public static long parseChangeNanos(String version) {
    int start = version.indexOf(':') + 1;
    return Long.parseUnsignedLong(version, start, version.indexOf('-', start), 16);
  }

  private static boolean hasSameModificationTime(String left, String right) {
    return left.regionMatches(0, right, 0, right.indexOf(':') + 1);
  }

  /** Without {@code /proc}, each process is a separate observer. */
  private static String readHostName() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).toString();
    } catch (IOException _) {
      return UUID.randomUUID().toString();
    }
  }
}
