package dev.waybill.cli.client;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.server.api.ResultLocations;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.writer.ParquetPartStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * The {@link ParquetPartStream} of a result, read from the store at the URLs that the coordinator
 * grants. After a failure it continues at its offset with new URLs. If those yield no byte, the
 * rest comes through the coordinator, which also reports the cause of a permanent error.
 */
final class DirectDownload extends InputStream {
  private final List<ResultFile> parts;
  private final IntFunction<ResultLocations> locationReader;
  private final LongFunction<InputStream> coordinatorStreamFactory;
  private InputStream stream = InputStream.nullInputStream();
  private boolean isDirect = true;
  private long position;

  /**
   * @param locationReader returns the URLs from the part with the given index on
   * @param coordinatorStreamFactory opens the coordinator's stream at the given offset
   */
  DirectDownload(
      List<ResultFile> parts,
      IntFunction<ResultLocations> locationReader,
      LongFunction<InputStream> coordinatorStreamFactory) {
    this.parts = parts;
    this.locationReader = locationReader;
    this.coordinatorStreamFactory = coordinatorStreamFactory;
  }

  @Override
  public int read() throws IOException {
    return Byte.toUnsignedInt(readNBytes(1)[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    int count = isDirect ? tryReadDirectly(target, offset, length) : -1;
    if (count < 0 && isDirect) {
      replaceStream(openNextPage());
      count = tryReadDirectly(target, offset, length);
      if (count < 0) {
        isDirect = false;
        replaceStream(coordinatorStreamFactory.apply(position));
      }
    }
    count = isDirect ? count : stream.read(target, offset, length);
    position += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  /** Returns -1 after a failure, and at the end of the current page of URLs. */
  private int tryReadDirectly(byte[] target, int offset, int length) throws IOException {
    try {
      return stream.read(target, offset, length);
    } catch (WaybillException e) {
      if (e.getCode() == ErrorCode.CANCELED) {
        throw e;
      }
      return -1;
    }
  }

  private void replaceStream(InputStream next) throws IOException {
    stream.close();
    stream = next;
  }

  private InputStream openNextPage() {
    int index = 0;
    long partOffset = position;
    while (partOffset >= parts.get(index).sizeBytes()) {
      partOffset -= parts.get(index++).sizeBytes();
    }
    int firstIndex = index;
    ResultLocations locations;
    try {
      locations = locationReader.apply(firstIndex);
    } catch (WaybillException e) {
      // Only a failure to sign the URLs leaves the coordinator's stream usable.
      if (e.getCode() != ErrorCode.IO_ERROR) {
        throw e;
      }
      return InputStream.nullInputStream();
    }
    List<ObjectInfo> files =
        IntStream.range(0, locations.urls().size())
            .mapToObj(urlIndex ->
                new ObjectInfo(
                    locations.urls().get(urlIndex),
                    parts.get(firstIndex + urlIndex).sizeBytes(),
                    ObjectInfo.IMMUTABLE_PREFIX))
            .toList();
    boolean isRemote = ObjectStores.isRemote(locations.storeUri());
    return new ParquetPartStream(
        isRemote ? UrlReader::new : DirectDownload::openLocalFile, isRemote, files, partOffset);
  }

  private static ObjectReader openLocalFile(ObjectInfo file) {
    ObjectStore store = ObjectStores.open(Path.of(URI.create(file.key())).toString());
    ObjectInfo object = store.getObjectInfo("");
    if (object.size() != file.size()) {
      throw ObjectStores.createInputChangedError(store.getUri(), "modified");
    }
    return store.openReader(object);
  }
}
