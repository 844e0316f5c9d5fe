package dev.waybill.coordinator.simulation;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An object store in memory whose writes can fail before, after or long before they take effect.
 */
final class SimulatedStore implements ObjectStore {
  static final int MAX_WRITE_DELAY_MILLIS = 3000;

  final NavigableMap<String, byte[]> objects = new TreeMap<>();

  String uri = "/store";

  double faultProbability;

  /** Hides later epochs from a log writer, which removes the fence that survives compaction. */
  boolean isFencingDisabled;

  /** Receives each operation's name and key first. It may run events, to pause the caller. */
  BiConsumer<String, String> operationListener = (_, _) -> {};

  Consumer<String> deletionListener = _ -> {};

  private final EventQueue events;

  SimulatedStore(EventQueue events) {
    this.events = events;
  }

  @Override
  public String getUri() {
    return uri;
  }

  @Override
  public Optional<ObjectInfo> findObject(String key) {
    return readObject(key)
        .filter(_ -> !(isFencingDisabled && key.startsWith("log/epochs/")))
        .map(content -> new ObjectInfo(key, content.length, ""));
  }

  @Override
  public Optional<byte[]> readObject(String key) {
    return runOperation("read", key, () -> Optional.ofNullable(objects.get(key)));
  }

  @Override
  public void putObject(String key, byte[] content) {
    var _ = runOperation("put", key, () -> objects.put(key, content));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    return runOperation("put", key, () -> objects.putIfAbsent(key, content) == null);
  }

  @Override
  public void visitObjects(String directory, Consumer<ObjectInfo> visitor) {
    runOperation("list", directory, () -> listKeys(directory))
        .forEach(key ->
            visitor.accept(new ObjectInfo(key, objects.getOrDefault(key, new byte[0]).length, "")));
  }

  @Override
  public List<String> listChildren(String directory) {
    return runOperation("list", directory, () -> listKeys(directory)).stream()
        .map(key -> key.substring(directory.length() + 1))
        .map(path -> path.contains("/") ? path.substring(0, path.indexOf('/') + 1) : path)
        .distinct()
        .toList();
  }

  @Override
  public void deleteObject(String key) {
    var _ =
        runOperation(
            "delete",
            key,
            () -> {
              deletionListener.accept(key);
              return objects.remove(key);
            });
  }

  @Override
  public ObjectReader openReader(ObjectInfo object) {
    throw new UnsupportedOperationException("The scheduler reads no ranges");
  }

  @Override
  public ObjectWriter createObject(String key) {
    var content = new ByteArrayOutputStream();
    return new ObjectWriter() {
      @Override
      public void write(byte[] source, int offset, int length) {
        content.write(source, offset, length);
      }

      @Override
      public ObjectInfo commit() {
        putObject(key, content.toByteArray());
        return getObjectInfo(key);
      }

      @Override
      public void close() {}
    };
  }

  List<String> listKeys(String directory) {
    return List.copyOf(objects.subMap(directory + '/', directory + (char) ('/' + 1)).keySet());
  }

  private <T> T runOperation(String name, String key, Supplier<T> operation) {
    operationListener.accept(name, key);
    if (!events.drawBoolean(faultProbability)) {
      return operation.get();
    }
    switch (events.random.nextInt(3)) {
      case 0 -> {
        var _ = operation.get();
      }
      case 1 ->
          events.schedule(
              events.random.nextInt(MAX_WRITE_DELAY_MILLIS),
              () -> {
                var _ = operation.get();
              });
      default -> {}
    }
    throw new WaybillException(
        ErrorCode.STORE_UNAVAILABLE, "Simulated failure of " + name + " " + key);
  }
}
