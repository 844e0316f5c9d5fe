package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.OutputLockEpoch;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Uploads outputs from temporary files or copies them within S3, under an {@link OutputLease}.
 *
 * <p>A file appears atomically. A directory changes file by file, and meanwhile contains {@link
 * #INCOMPLETE_MARKER}.
 */
final class S3OutputWriter implements BatchOutputWriter {
  /** Its name is that of a data file but its content is not, so every reader of the table fails. */
  private static final String INCOMPLETE_MARKER = "INCOMPLETE.parquet";

  private static final int SUCCESS_FORMAT_VERSION = 1;
  private static final int CONCURRENT_REQUEST_COUNT = 16;

  /**
   * One permit per byte that the uploads buffer in the client's small heap: a part each at most.
   */
  private static final Semaphore UPLOAD_PERMITS =
      new Semaphore(4 * ObjectWriter.MIN_COPIED_RANGE_BYTES, /* fair= */ true);

  /** The content of the success marker. */
  private record SuccessReport(int formatVersion, List<ObjectInfo> objects) {}

  private final FencingStore store;
  private final OutputLease lease;

  /** The objects that each entry has since this writer changed it. */
  private final Map<String, List<ObjectInfo>> objectsByName = new ConcurrentSkipListMap<>();

  S3OutputWriter(FencingStore store, Duration leaseTimeout) {
    this.store = store;
    lease = new OutputLease(store, leaseTimeout);
  }

  @Override
  public OutputLockEpoch getLockEpoch() {
    return lease.getEpoch();
  }

  @Override
  public boolean mayHaveUnlistedOutputs() {
    return false;
  }

  @Override
  public void writeFile(String name, Consumer<Path> writer) {
    useTemporaryDirectory(directory -> {
      writer.accept(directory.resolve(name));
      objectsByName.put(name, List.of(uploadFile(directory.resolve(name), name)));
    });
  }

  @Override
  public void writeDirectory(String name, LocalFiles.FileAction writer) {
    useTemporaryDirectory(directory -> {
      writer.apply(directory);
      Map<String, Function<String, ObjectInfo>> writersByName = new TreeMap<>();
      for (Path file : LocalFiles.listEntries(directory)) {
        writersByName.put(file.getFileName().toString(), key -> uploadFile(file, key));
      }
      replaceDirectory(name, writersByName);
    });
  }

  /** Makes the concatenation of {@code result} the entry {@code name}. */
  void copyFile(String name, StoredResult result) {
    long size = result.files().stream().mapToLong(ObjectInfo::size).sum();
    objectsByName.put(name, List.of(uploadObject(name, size, result::concatenateFiles)));
  }

  /**
   * Makes the files of {@code result} and the file {@code markerName} the entry {@code name}. A
   * copy can have the ETag of an earlier one, so it has a new key, which no delayed deletion names.
   */
  void copyDirectory(String name, String markerName, StoredResult result) {
    String token = UUID.randomUUID().toString();
    Map<String, Function<String, ObjectInfo>> writersByName = new TreeMap<>();
    writersByName.put(markerName, key -> writeText(key, token));
    for (ObjectInfo file : result.files()) {
      writersByName.put(
          OutputDirectory.formatPartName(writersByName.size() - 1, "-" + token),
          key -> lease.writeObject(key, writer -> writer.copyObject(result.store(), file)));
    }
    replaceDirectory(name, writersByName);
  }

  @Override
  public void moveToPrevious(String name) {
    store
        .findObject(name)
        .ifPresentOrElse(
            object -> {
              deleteDirectory(PREVIOUS_DIRECTORY + "/" + name);
              copyToPrevious(object);
              deleteFile(name);
            },
            () -> replaceDirectory(name, Map.of()));
  }

  @Override
  public void writeSuccessMarker() {
    List<ObjectInfo> objects = objectsByName.values().stream().flatMap(List::stream).toList();
    String text = ApiJson.formatIndented(new SuccessReport(SUCCESS_FORMAT_VERSION, objects));
    verifyObjects(objects);
    var _ = writeText(SUCCESS_MARKER, text);
  }

  @Override
  public void deleteFile(String name) {
    lease.deleteObject(name);
    objectsByName.remove(name);
  }

  @Override
  public void deleteDirectory(String path) {
    runConcurrently(store.listObjects(path).stream().map(ObjectInfo::key), lease::deleteObject);
  }

  @Override
  public List<String> listEntries() {
    return store.listChildren("").stream().map(name -> name.replace("/", "")).toList();
  }

  /** After a failed upload, MinIO can list a prefix that has no object and cannot be deleted. */
  @Override
  public boolean hasEntry(String name) {
    return hasFile(name) || !store.listObjects(name).isEmpty();
  }

  @Override
  public boolean hasFile(String path) {
    return store.findObject(path).isPresent();
  }

  @Override
  public long getLastWriteMillis(String directory) {
    return store.listDatedObjects(directory, "").stream()
        .mapToLong(object -> object.modificationTime().toEpochMilli())
        .max()
        .orElse(0);
  }

  @Override
  public void close() {
    lease.close();
  }

  /**
   * A hidden file identifies the directory as an output, so it outlives all others. Each of {@code
   * writersByName} creates a file at the given key.
   */
  private void replaceDirectory(
      String name, Map<String, Function<String, ObjectInfo>> writersByName) {
    List<ObjectInfo> oldObjects = store.listObjects(name);
    if (oldObjects.isEmpty() && writersByName.isEmpty()) {
      return;
    }
    String hiddenPrefix = name + "/_";
    String markerKey = name + "/" + INCOMPLETE_MARKER;
    List<String> oldKeys = new ArrayList<>(oldObjects.stream().map(ObjectInfo::key).toList());
    boolean wasIncomplete = oldKeys.remove(markerKey);
    if (!wasIncomplete && !oldKeys.stream().allMatch(key -> key.startsWith(hiddenPrefix))) {
      lease.deleteObject(PREVIOUS_DIRECTORY + "/" + name);
      deleteDirectory(PREVIOUS_DIRECTORY + "/" + name);
      runConcurrently(oldObjects.stream(), this::copyToPrevious);
    }
    Map<String, ObjectInfo> objectsByKey = new ConcurrentSkipListMap<>();
    Consumer<Map.Entry<String, Function<String, ObjectInfo>>> uploader =
        entry -> {
          String key = name + "/" + entry.getKey();
          objectsByKey.put(key, entry.getValue().apply(key));
        };
    writersByName.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("_"))
        .forEach(uploader);
    var _ = writeText(markerKey, "A run is replacing this output. Attempt: " + UUID.randomUUID());
    runConcurrently(
        writersByName.entrySet().stream().filter(entry -> !entry.getKey().startsWith("_")),
        uploader);
    oldKeys.removeIf(objectsByKey::containsKey);
    runConcurrently(
        oldKeys.stream().filter(key -> !key.startsWith(hiddenPrefix)), this::deleteFile);
    deleteFile(markerKey);
    oldKeys.stream().filter(key -> key.startsWith(hiddenPrefix)).forEach(this::deleteFile);
    objectsByName.put(name, List.copyOf(objectsByKey.values()));
  }

  /** Returns or throws only when all started actions have ended. */
  private static <T> void runConcurrently(Stream<T> elements, Consumer<T> action) {
    var _ =
        elements
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_REQUEST_COUNT,
                    element -> {
                      action.accept(element);
                      return element;
                    }))
            .toList();
  }

  private ObjectInfo writeText(String key, String text) {
    byte[] content = text.getBytes(UTF_8);
    return lease.writeObject(key, writer -> writer.write(content, 0, content.length));
  }

  /**
   * Fails, without a success marker, unless this writer's entries have exactly {@code expected}.
   */
  private void verifyObjects(List<ObjectInfo> expected) {
    Set<ObjectInfo> actual = ConcurrentHashMap.newKeySet();
    store.visitObjects(
        "",
        name -> !name.endsWith("/") || objectsByName.containsKey(name.replace("/", "")),
        object -> {
          if (objectsByName.containsKey(object.key().split("/", 2)[0])) {
            actual.add(object);
          }
        });
    if (!actual.equals(Set.copyOf(expected))) {
      deleteFile(SUCCESS_MARKER);
      throw new WaybillException(
          ErrorCode.IO_ERROR,
          "Another writer has changed the outputs in %s; repeat the run".formatted(store.getUri()));
    }
  }

  /** Not every implementation of S3 copies the parts of an upload. */
  private void copyToPrevious(ObjectInfo object) {
    String key = PREVIOUS_DIRECTORY + "/" + object.key();
    try {
      var _ = lease.writeObject(key, writer -> writer.copyObject(store, object));
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.IO_ERROR) {
        throw e;
      }
      var _ =
          uploadObject(
              key, object.size(), writer -> writer.transferRange(store, object, 0, object.size()));
    }
  }

  private ObjectInfo uploadFile(Path file, String key) {
    ObjectStore source = ObjectStores.open(file.toString());
    ObjectInfo object = source.getObjectInfo("");
    return uploadObject(key, object.size(), writer -> writer.copyObject(source, object));
  }

  private ObjectInfo uploadObject(String key, long size, Consumer<ObjectWriter> content) {
    int bufferBytes = (int) Math.min(size, ObjectWriter.MIN_COPIED_RANGE_BYTES);
    UPLOAD_PERMITS.acquireUninterruptibly(bufferBytes);
    try {
      return lease.writeObject(key, content);
    } finally {
      UPLOAD_PERMITS.release(bufferBytes);
    }
  }

  private static void useTemporaryDirectory(LocalFiles.FileAction action) {
    Path directory = LocalFiles.createTemporaryDirectory();
    try {
      LocalFiles.runAction("write", directory, action);
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }
}
