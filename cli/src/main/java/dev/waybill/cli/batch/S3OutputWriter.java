package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.OutputLockEpoch;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Uploads outputs from temporary files, under an {@link OutputLease}.
 *
 * <p>A file appears atomically. A directory changes file by file, and meanwhile contains {@link
 * #INCOMPLETE_MARKER}.
 */
final class S3OutputWriter implements BatchOutputWriter {
  /** Its name is that of a data file but its content is not, so every reader of the table fails. */
  private static final String INCOMPLETE_MARKER = "INCOMPLETE.parquet";

  private static final int SUCCESS_FORMAT_VERSION = 1;
  private static final int COPY_BUFFER_BYTES = 4 << 20;

  /** An upload buffers its parts in the client's small heap. */
  private static final Semaphore UPLOAD_PERMITS = new Semaphore(4);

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
      replaceDirectory(name, LocalFiles.listEntries(directory));
    });
  }

  @Override
  public void moveToPrevious(String name) {
    store
        .findObject(name)
        .ifPresentOrElse(
            object -> {
              copyToPrevious(object);
              deleteFile(name);
            },
            () -> replaceDirectory(name, List.of()));
  }

  @Override
  public void writeSuccessMarker() {
    List<ObjectInfo> objects = objectsByName.values().stream().flatMap(List::stream).toList();
    String text = ApiJson.formatIndented(new SuccessReport(SUCCESS_FORMAT_VERSION, objects));
    verifyObjects(objects);
    writeText(SUCCESS_MARKER, text);
  }

  @Override
  public void deleteFile(String name) {
    lease.deleteObject(name);
    objectsByName.remove(name);
  }

  @Override
  public void deleteDirectory(String path) {
    store.listObjects(path).forEach(object -> lease.deleteObject(object.key()));
  }

  @Override
  public List<String> listEntries() {
    return store.listChildren("").stream().map(name -> name.replace("/", "")).toList();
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

  /** A hidden file identifies the directory as an output, so it outlives all others. */
  private void replaceDirectory(String name, List<Path> files) {
    List<ObjectInfo> oldObjects = store.listObjects(name);
    if (oldObjects.isEmpty() && files.isEmpty()) {
      return;
    }
    String hiddenPrefix = name + "/_";
    String markerKey = name + "/" + INCOMPLETE_MARKER;
    List<String> oldKeys = new ArrayList<>(oldObjects.stream().map(ObjectInfo::key).toList());
    boolean wasIncomplete = oldKeys.remove(markerKey);
    if (!wasIncomplete && !oldKeys.stream().allMatch(key -> key.startsWith(hiddenPrefix))) {
      deleteDirectory(PREVIOUS_DIRECTORY + "/" + name);
      oldObjects.forEach(this::copyToPrevious);
    }
    List<ObjectInfo> objects = new ArrayList<>();
    Consumer<Path> uploader =
        file -> {
          objects.add(uploadFile(file, name + "/" + file.getFileName()));
          oldKeys.remove(objects.getLast().key());
        };
    Predicate<Path> isHidden = file -> file.getFileName().toString().startsWith("_");
    files.stream().filter(isHidden).forEach(uploader);
    writeText(markerKey, "A run is replacing this table. Attempt: " + UUID.randomUUID());
    files.stream().filter(isHidden.negate()).forEach(uploader);
    oldKeys.add(markerKey);
    oldKeys.sort(Comparator.comparing(key -> key.startsWith(hiddenPrefix)));
    oldKeys.forEach(this::deleteFile);
    objectsByName.put(name, objects);
  }

  private void writeText(String key, String text) {
    byte[] content = text.getBytes(UTF_8);
    var _ = lease.writeObject(key, writer -> writer.write(content, 0, content.length));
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

  private void copyToPrevious(ObjectInfo object) {
    var _ = copyObject(store, object, PREVIOUS_DIRECTORY + "/" + object.key());
  }

  private ObjectInfo uploadFile(Path file, String key) {
    ObjectStore source = ObjectStores.open(file.toString());
    return copyObject(source, source.getObjectInfo(""), key);
  }

  private ObjectInfo copyObject(ObjectStore source, ObjectInfo object, String targetKey) {
    UPLOAD_PERMITS.acquireUninterruptibly();
    try (ObjectReader reader = source.openReader(object)) {
      return lease.writeObject(
          targetKey,
          writer -> {
            byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, object.size())];
            for (long position = 0; position < object.size(); position += buffer.length) {
              int length = (int) Math.min(buffer.length, object.size() - position);
              reader.readFully(position, buffer, 0, length);
              writer.write(buffer, 0, length);
            }
          });
    } finally {
      UPLOAD_PERMITS.release();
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
