package dev.waybill.worker;

import com.google.common.base.Suppliers;
import dev.waybill.common.error.WaybillException;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.shuffle.run.DiskSpace;
import dev.waybill.shuffle.run.OverflowStore;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps shuffle files in the cluster's store, under keys that name their writer's incarnation. */
final class StoreOverflow implements OverflowStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreOverflow.class);

  private final ObjectStore store;
  private final Supplier<UUID> incarnation;
  private final Supplier<Boolean> sharesDisk;

  StoreOverflow(ObjectStore store, List<Path> dataDirectories, Supplier<UUID> incarnation) {
    this.store = store;
    this.incarnation = incarnation;
    sharesDisk =
        Suppliers.memoize(() ->
            !ObjectStores.isRemote(store.getUri())
                && Files.isDirectory(Path.of(store.getUri()))
                && dataDirectories.stream()
                    .map(DiskSpace::identifyDisk)
                    .anyMatch(DiskSpace.identifyDisk(Path.of(store.getUri()))::equals));
  }

  @Override
  public boolean sharesDisk() {
    return sharesDisk.get();
  }

  @Override
  public StoredFile uploadFile(Path file) {
    String key = StoreKeys.getShuffleDirectory(incarnation.get()) + "/" + file.getFileName();
    try (ObjectWriter writer = store.createObject(key)) {
      Files.copy(file, writer);
      return new StoredObject(store, writer.commit());
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot read shuffle file " + file, e);
    }
  }

  private record StoredObject(ObjectStore store, ObjectInfo object) implements StoredFile {
    @Override
    public void readBytes(long offset, ByteBuffer target) throws IOException {
      byte[] data = new byte[target.remaining()];
      try (ObjectReader reader = store.openReader(object)) {
        reader.readFully(offset, data, 0, data.length);
      } catch (WaybillException e) {
        throw new IOException(e.getMessage(), e);
      }
      target.put(data);
    }

    @Override
    public void deleteFile() {
      try {
        store.deleteObject(object.key());
      } catch (WaybillException e) {
        LOGGER.warn("Cannot delete {} from the store: {}", object.key(), e.getMessage());
      }
    }
  }
}
