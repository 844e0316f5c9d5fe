package dev.waybill.storage.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The marker files with which writers state which of their visible files are committed. Call {@link
 * #addObject} for every object of a table, on any thread, then {@link #readMarkers}, then {@link
 * #isCommitted}.
 *
 * <ul>
 *   <li>Databricks writes {@code _started_ID} into a directory before the files {@code *-tid-ID-*},
 *       and then {@code _committed_ID}, which lists the added and the removed files.
 *   <li>Redshift's {@code UNLOAD ... MANIFEST} lists its files in {@code PREFIXmanifest}, and
 *       leaves those of an earlier, larger unload in place.
 *   <li>Hadoop's committer moves files out of {@code _temporary} one by one, and Spark puts the
 *       job's UUID in their names. A job with files on both sides is incomplete.
 * </ul>
 */
final class CommitMarkers {
  static final String TEMPORARY_DIRECTORY = "_temporary/";

  private static final String STARTED_PREFIX = "_started_";
  private static final String COMMITTED_PREFIX = "_committed_";
  static final String MANIFEST_SUFFIX = "manifest";
  private static final Pattern TRANSACTION_FILE = Pattern.compile("-tid-(\\d+)-");
  private static final Pattern UNLOADED_FILE =
      Pattern.compile("(\\d{4}_part_\\d+|\\d{3})(\\.parquet|\\.(csv|tsv|json)(\\.gz)?)$");
  private static final Pattern SPARK_FILE =
      Pattern.compile("part-(?:r-)?\\d+-([\\p{XDigit}-]{36})");
  private static final int READER_THREAD_COUNT = 64;
  private static final long MAX_MARKER_BYTES = 16 << 20;

  private final ObjectStore table;
  private final List<ObjectInfo> unreadMarkers = Collections.synchronizedList(new ArrayList<>());

  /** The directory and id of each Databricks transaction that has a marker. */
  private final Set<String> transactions = ConcurrentHashMap.newKeySet();

  private final Set<String> addedKeys = ConcurrentHashMap.newKeySet();
  private final Set<String> removedKeys = ConcurrentHashMap.newKeySet();
  private final Set<String> unloadPrefixes = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<String>> temporaryNamesByJob = new ConcurrentHashMap<>();
  private final Map<String, String> visibleKeysByJob = new HashMap<>();

  CommitMarkers(ObjectStore table) {
    this.table = table;
  }

  /** Returns whether the hidden file or directory {@code name} is relevant to this class. */
  static boolean isHiddenMarker(String name) {
    return name.startsWith(STARTED_PREFIX)
        || name.startsWith(COMMITTED_PREFIX)
        || name.equals(TEMPORARY_DIRECTORY)
        || name.equals(PublicationMarkers.PENDING);
  }

  void addObject(ObjectInfo object, boolean isDirectoryHidden) {
    String name = getName(object.key());
    if (isDirectoryHidden) {
      Matcher job = SPARK_FILE.matcher(name);
      if (object.key().contains(TEMPORARY_DIRECTORY) && job.lookingAt()) {
        temporaryNamesByJob
            .computeIfAbsent(job.group(1), _ -> ConcurrentHashMap.newKeySet())
            .add(name);
      }
    } else if (name.equals(PublicationMarkers.PENDING)) {
      throw PublicationMarkers.createPendingError(table.resolveUri(getDirectory(object.key())));
    } else if (isHiddenMarker(name)) {
      transactions.add(getDirectory(object.key()) + name.substring(name.indexOf('_', 1) + 1));
      // An empty commit marker is still being written.
      if (name.startsWith(COMMITTED_PREFIX) && object.size() > 0) {
        unreadMarkers.add(object);
      }
    } else if (name.endsWith(MANIFEST_SUFFIX) && !TableFiles.isHidden(name) && object.size() > 0) {
      unreadMarkers.add(object);
    }
  }

  void readMarkers() {
    var _ =
        BackgroundThreads.mapConcurrently(
            unreadMarkers,
            READER_THREAD_COUNT,
            marker -> {
              readMarker(marker);
              return marker;
            });
  }

  /**
   * Returns false for a marker, and for a file that a marker shows to be uncommitted or replaced.
   */
  boolean isCommitted(String key) {
    if (!temporaryNamesByJob.isEmpty()) {
      recordVisibleFile(key);
    }
    return !removedKeys.contains(key) && (!requiresCommit(key) || addedKeys.contains(key));
  }

  /** Fails if a file that was passed to {@link #isCommitted} belongs to an incomplete job. */
  void verifyJobsComplete() {
    visibleKeysByJob.forEach((job, key) -> {
      if (!Objects.requireNonNull(temporaryNamesByJob.get(job)).isEmpty()) {
        throw new WaybillException(
            ErrorCode.UNSUPPORTED_FEATURE,
            "%s belongs to Spark job %s, which is running or has failed: some of its files are still in %s. Wait for the job, or delete its files"
                .formatted(table.resolveUri(key), job, TEMPORARY_DIRECTORY));
      }
    });
  }

  /** A temporary file with the name of a visible one is only a duplicate attempt of its task. */
  private void recordVisibleFile(String key) {
    Matcher job = SPARK_FILE.matcher(getName(key));
    Set<String> temporaryNames = job.lookingAt() ? temporaryNamesByJob.get(job.group(1)) : null;
    if (temporaryNames != null) {
      temporaryNames.remove(getName(key));
      visibleKeysByJob.putIfAbsent(job.group(1), key);
    }
  }

  private boolean requiresCommit(String key) {
    if (!transactions.isEmpty()) {
      Matcher transaction = TRANSACTION_FILE.matcher(getName(key));
      if (transaction.find()) {
        return transactions.contains(getDirectory(key) + transaction.group(1));
      }
    }
    int nameStart = key.lastIndexOf('/') + 1;
    return !unloadPrefixes.isEmpty()
        && IntStream.range(0, key.length())
            .filter(prefixLength -> unloadPrefixes.contains(key.substring(0, prefixLength)))
            .anyMatch(prefixLength ->
                UNLOADED_FILE
                    .matcher(key)
                    .region(Math.max(prefixLength, nameStart), key.length())
                    .matches());
  }

  private void readMarker(ObjectInfo marker) {
    String key = marker.key();
    try (ObjectReader reader = table.openReader(marker)) {
      byte[] content = new byte[(int) Math.min(marker.size(), MAX_MARKER_BYTES)];
      reader.readFully(0, content, 0, content.length);
      JsonObject json = JsonParser.parseString(new String(content, UTF_8)).getAsJsonObject();
      if (key.endsWith(MANIFEST_SUFFIX)) {
        addManifest(key, getArray(json, "entries"));
      } else {
        getArray(json, "added")
            .forEach(name -> addedKeys.add(getDirectory(key) + name.getAsString()));
        getArray(json, "removed")
            .forEach(name -> removedKeys.add(getDirectory(key) + name.getAsString()));
      }
    } catch (JsonParseException | IllegalStateException | UnsupportedOperationException e) {
      throw new WaybillException(
          ErrorCode.CORRUPT_FILE,
          "%s is not a valid Databricks commit marker or Redshift manifest of at most %d bytes: %s"
              .formatted(table.resolveUri(key), MAX_MARKER_BYTES, e.getMessage()),
          e);
    }
  }

  /** The URLs name the original location, so any suffix of one may be the path in this copy. */
  private void addManifest(String key, JsonArray entries) {
    removedKeys.add(key);
    unloadPrefixes.add(key.substring(0, key.length() - MANIFEST_SUFFIX.length()));
    for (JsonElement entry : entries) {
      String url = getMember(entry.getAsJsonObject(), "url").getAsString();
      for (int start = url.indexOf('/') + 1; start > 0; start = url.indexOf('/', start) + 1) {
        addedKeys.add(getDirectory(key) + url.substring(start));
      }
    }
  }

  private static JsonArray getArray(JsonObject json, String name) {
    return getMember(json, name).getAsJsonArray();
  }

  private static JsonElement getMember(JsonObject json, String name) {
    if (!json.has(name)) {
      throw new JsonParseException("the member \"%s\" is missing".formatted(name));
    }
    return json.get(name);
  }

  private static String getDirectory(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  private static String getName(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }
}
