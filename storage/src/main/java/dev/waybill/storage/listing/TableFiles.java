package dev.waybill.storage.listing;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.PagedStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides which objects below a table's URI are its committed data files. */
public final class TableFiles {

  /** Incomplete uploads and downloads, backups and checksums, which lie beside the real files. */
  private static final List<String> IGNORED_SUFFIXES =
      List.of(
          "._COPYING_",
          ".tmp",
          ".temp",
          ".inprogress",
          ".in-progress",
          ".pending",
          ".part",
          ".partial",
          ".filepart",
          ".crdownload",
          ".gstmp",
          ".bak",
          ".old",
          ".orig",
          "~",
          ".crc");

  private static final String DATA_FILE = ".*\\.(parquet|csv|tsv|jsonl|ndjson|json|gz)";

  /** The temporary names of Rust's object_store (Polars, DataFusion) and of the AWS CLI. */
  private static final Pattern STAGED_FILE =
      Pattern.compile(DATA_FILE + "(#\\d+|\\.(?!\\d+$)\\p{XDigit}{8}|\\.inprogress\\..*)");

  /** The AWS CLI's random suffix can lack letters. A date or a padded counter is not random. */
  private static final Pattern POSSIBLY_STAGED_FILE =
      Pattern.compile(DATA_FILE + "\\.(?!000|(19|20)\\d\\d[01]\\d[0-3])\\d{8}");

  /** DuckDB writes the replacement of the file NAME as tmp_NAME. */
  private static final String REPLACEMENT_PREFIX = "tmp_";

  private TableFiles() {}

  /**
   * Passes the data files to {@code visitor} in key order. A single file has the empty key.
   *
   * @param objectCounter receives the size of each listed page, on any thread, and may throw to
   *     stop
   * @return the number of skipped files that may hold rows: those with a temporary name, and
   *     uncommitted ones. Hidden files are not counted
   */
  public static int visitDataFiles(
      ObjectStore table, IntConsumer objectCounter, Consumer<ObjectInfo> visitor) {
    List<CompletableFuture<?>> ancestorChecks = LogBasedFormats.startAncestorChecks(table);
    var markers = new CommitMarkers(table);
    var skippedCount = new AtomicInteger();
    Deque<ObjectList> pages =
        new ArrayDeque<>(listObjects(table, markers, objectCounter, skippedCount));
    ancestorChecks.forEach(BackgroundReads::awaitResult);
    if (pages.stream().allMatch(page -> page.getObjectCount() == 0)) {
      table.findObject("").ifPresent(visitor);
      return skippedCount.get();
    }
    markers.readMarkers();
    while (!pages.isEmpty()) {
      for (ObjectInfo object : pages.removeFirst()) {
        if (markers.isCommitted(object.key())) {
          visitor.accept(object);
        } else if (!object.key().endsWith(CommitMarkers.MANIFEST_SUFFIX)) {
          skippedCount.incrementAndGet();
        }
      }
    }
    markers.verifyJobsComplete();
    return skippedCount.get();
  }

  /** Passes the data files that {@code filter} accepts to {@code visitor}. */
  public static void visitDataFiles(
      ObjectStore table,
      IntConsumer objectCounter,
      Predicate<ObjectInfo> filter,
      Consumer<ObjectInfo> visitor) {
    int _ =
        visitDataFiles(
            table,
            objectCounter,
            object -> {
              if (filter.test(object)) {
                visitor.accept(object);
              }
            });
  }

  /**
   * Returns the key of the first file below {@code table} that may hold rows, with at most one
   * request.
   */
  public static Optional<String> findFirstFile(ObjectStore table) {
    Stream<ObjectInfo> objects =
        table instanceof PagedStore store
            ? store.listPage("", "").objects().stream()
            : table.findObject("").isPresent() ? Stream.empty() : streamLocalFiles(table, "");
    return objects
        .filter(object -> object.size() > 0 && findHiddenSegmentEnd(object.key()) < 0)
        .map(ObjectInfo::key)
        .filter(key -> !hasTemporaryName(key) && !key.endsWith(CommitMarkers.MANIFEST_SUFFIX))
        .findFirst();
  }

  private static Stream<ObjectInfo> streamLocalFiles(ObjectStore table, String directory) {
    return table.listChildren(directory).stream()
        .filter(name -> !isHidden(name))
        .map(directory::concat)
        .flatMap(key ->
            key.endsWith("/") ? streamLocalFiles(table, key) : table.findObject(key).stream());
  }

  /**
   * Returns whether a file, or a directory if {@code name} ends with a slash, has no table data.
   */
  public static boolean isHidden(String name) {
    if (name.startsWith("_")) {
      // Hive stages the partition k=v as _tmp.k=v or _task_tmp.k=v.
      return !name.endsWith("/")
          || !name.contains("=")
          || name.startsWith("_tmp.")
          || name.startsWith("_task_tmp.");
    }
    // Kafka Connect stages files in +tmp, and Beam in beam-temp-NAME-ID or temp-beam-ID.
    return name.startsWith(".")
        || name.equals("+tmp/")
        || (hasBeamPrefix(name, 0) && name.endsWith("/"));
  }

  private static List<ObjectList> listObjects(
      ObjectStore table,
      CommitMarkers markers,
      IntConsumer objectCounter,
      AtomicInteger skippedCount) {
    return ParallelLister.listObjects(
        table,
        name -> {
          LogBasedFormats.verifyKey(table, name);
          return !isHidden(name) || CommitMarkers.isHiddenMarker(name);
        },
        page -> {
          List<ObjectInfo> files =
              page.stream()
                  .filter(object -> inspectObject(table, object, markers, skippedCount))
                  .toList();
          objectCounter.accept(page.size());
          return files;
        });
  }

  /**
   * Refuses other formats, records markers, and returns whether {@code object} may be a data file.
   */
  private static boolean inspectObject(
      ObjectStore table, ObjectInfo object, CommitMarkers markers, AtomicInteger skippedCount) {
    String key = object.key();
    int hiddenIndex = findHiddenSegmentEnd(key);
    boolean isDirectoryHidden = hiddenIndex >= 0 && hiddenIndex < key.length();
    LogBasedFormats.verifyKey(table, isDirectoryHidden ? key.substring(0, hiddenIndex) : key);
    markers.addObject(object, isDirectoryHidden);
    // Hive leaves empty files for empty buckets, and Hadoop for directories in S3.
    if (object.size() == 0 || hiddenIndex >= 0) {
      return false;
    }
    if (!isTemporaryFile(table, object)) {
      return true;
    }
    if (!key.endsWith(".crc")) {
      skippedCount.incrementAndGet();
    }
    return false;
  }

  /** Returns the index after the first hidden segment of {@code key}, or -1 if it has none. */
  private static int findHiddenSegmentEnd(String key) {
    int start = 0;
    while (start < key.length()) {
      int slashIndex = key.indexOf('/', start);
      int end = slashIndex < 0 ? key.length() : slashIndex + 1;
      if ((!Character.isLetterOrDigit(key.charAt(start)) || hasBeamPrefix(key, start))
          && isHidden(key.substring(start, end))) {
        return end;
      }
      start = end;
    }
    return -1;
  }

  private static boolean hasBeamPrefix(String key, int start) {
    return key.startsWith("beam-temp-", start) || key.startsWith("temp-beam-", start);
  }

  private static boolean isTemporaryFile(ObjectStore table, ObjectInfo object) {
    String key = object.key();
    int nameStart = key.lastIndexOf('/') + 1;
    if (key.startsWith(REPLACEMENT_PREFIX, nameStart)) {
      String replacedKey =
          key.substring(0, nameStart) + key.substring(nameStart + REPLACEMENT_PREFIX.length());
      if (table.findObject(replacedKey).isPresent()) {
        // Nothing shows that a text file is incomplete.
        boolean isText =
            !key.endsWith(".parquet") && key.toLowerCase(Locale.ROOT).matches(DATA_FILE);
        if (isText || isCompleteParquet(table, object)) {
          throw new WaybillException(
              ErrorCode.UNSUPPORTED_FEATURE,
              "%s is either a data file or DuckDB's replacement of %s; rename it or delete one of them"
                  .formatted(table.resolveUri(key), replacedKey));
        }
        return true;
      }
    }
    if (!key.endsWith(".parquet") && POSSIBLY_STAGED_FILE.matcher(key).matches()) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "%s is either a data file or an unfinished download of the AWS CLI; rename or delete it"
              .formatted(table.resolveUri(key)));
    }
    return hasTemporaryName(key);
  }

  private static boolean hasTemporaryName(String key) {
    return !key.endsWith(".parquet")
        && (IGNORED_SUFFIXES.stream().anyMatch(key::endsWith)
            || STAGED_FILE.matcher(key).matches());
  }

  private static boolean isCompleteParquet(ObjectStore table, ObjectInfo object) {
    byte[] suffix = new byte[Integer.BYTES];
    if (object.size() <= 2L * suffix.length) {
      return false;
    }
    try (ObjectReader reader = table.openReader(object)) {
      reader.readFully(object.size() - suffix.length, suffix, 0, suffix.length);
      return new String(suffix, StandardCharsets.US_ASCII).equals("PAR1");
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      // The writer has extended or renamed the file since the listing.
      return false;
    }
  }
}
