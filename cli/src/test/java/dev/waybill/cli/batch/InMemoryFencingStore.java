package dev.waybill.cli.batch;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.DatedObject;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectWriter;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A model of S3. Its clock advances by 1 ms with each write, and is the object's version.
 * Conditional requests are atomic.
 */
record InMemoryFencingStore(
    Map<String, Content> objects,
    Set<String> uploadIds,
    AtomicLong clockMillis,
    Runnable interceptor)
    implements FencingStore {
  @SuppressWarnings("ArrayRecordComponent")
  record Content(ObjectInfo info, byte[] bytes) {}

  InMemoryFencingStore() {
    this(new ConcurrentSkipListMap<>(), ConcurrentHashMap.newKeySet(), new AtomicLong(), () -> {});
  }

  /** Returns a view of this store that runs {@code action} before each request. */
  FencingStore interceptRequests(Runnable action) {
    return new InMemoryFencingStore(objects, uploadIds, clockMillis, action);
  }

  @Override
  public String getUri() {
    return "memory";
  }

  @Override
  public Optional<ObjectInfo> findObject(String key) {
    return findContent(key).map(Content::info);
  }

  @Override
  public Optional<byte[]> readObject(String key) {
    return findContent(key).map(Content::bytes);
  }

  @Override
  public ObjectReader openReader(ObjectInfo object) {
    return new ObjectReader() {
      @Override
      public void readFully(long position, byte[] target, int targetOffset, int length) {
        byte[] bytes =
            findContent(object.key())
                .filter(content -> content.info().equals(object))
                .orElseThrow(() -> createError("The object has changed"))
                .bytes();
        System.arraycopy(bytes, (int) position, target, targetOffset, length);
      }

      @Override
      public String getUri() {
        return object.key();
      }
    };
  }

  @Override
  public void putObject(String key, byte[] content) {
    interceptor.run();
    objects.put(key, createContent(key, content));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    interceptor.run();
    return objects.putIfAbsent(key, createContent(key, content)) == null;
  }

  @Override
  public ObjectWriter createObject(String key) {
    return createAbortableObject(key, _ -> {});
  }

  @Override
  public ObjectWriter createAbortableObject(String key, Consumer<String> uploadIdListener) {
    var buffer = new ByteArrayOutputStream();
    String uploadId = UUID.randomUUID().toString();
    return new ObjectWriter() {
      @Override
      public void write(byte[] source, int offset, int length) {
        buffer.write(source, offset, length);
      }

      @Override
      public ObjectInfo commit() {
        interceptor.run();
        uploadIds.add(uploadId);
        uploadIdListener.accept(uploadId);
        interceptor.run();
        synchronized (objects) {
          if (!uploadIds.remove(uploadId)) {
            throw createError("The upload does not exist");
          }
          Content content = createContent(key, buffer.toByteArray());
          objects.put(key, content);
          return content.info();
        }
      }

      @Override
      public void close() {
        uploadIds.remove(uploadId);
      }
    };
  }

  @Override
  public void abortUpload(String key, String uploadId) {
    interceptor.run();
    synchronized (objects) {
      uploadIds.remove(uploadId);
    }
  }

  @Override
  public void visitObjects(String directory, Consumer<ObjectInfo> visitor) {
    streamObjects(directory).forEach(visitor);
  }

  @Override
  public List<String> listChildren(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<DatedObject> listDatedObjects(String directory, String startKey) {
    return streamObjects(directory)
        .map(object ->
            new DatedObject(
                object.key(),
                object.size(),
                Instant.ofEpochMilli(Long.parseLong(object.version()))))
        .toList();
  }

  @Override
  public void deleteObject(String key) {
    interceptor.run();
    objects.remove(key);
  }

  @Override
  public void deleteObjectWithin(ObjectInfo object, Instant startTime, Duration validity) {
    interceptor.run();
    synchronized (objects) {
      if (clockMillis.get() > startTime.plus(validity).toEpochMilli()) {
        throw createError("The request has expired");
      }
      // Like MinIO, the model ignores the version.
      objects.remove(object.key());
    }
  }

  private Optional<Content> findContent(String key) {
    interceptor.run();
    return Optional.ofNullable(objects.get(key));
  }

  private Stream<ObjectInfo> streamObjects(String directory) {
    interceptor.run();
    return objects.values().stream()
        .map(Content::info)
        .filter(object -> directory.isEmpty() || object.key().startsWith(directory + "/"));
  }

  private Content createContent(String key, byte[] bytes) {
    synchronized (objects) {
      return new Content(
          new ObjectInfo(key, bytes.length, Long.toString(clockMillis.incrementAndGet())), bytes);
    }
  }

  private static WaybillException createError(String message) {
    return new WaybillException(ErrorCode.IO_ERROR, message);
  }
}
