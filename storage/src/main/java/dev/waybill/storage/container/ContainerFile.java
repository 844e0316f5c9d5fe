package dev.waybill.storage.container;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.FileSplit;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectStores;

/** One version of a file of a {@link ContainerFormat}. */
public record ContainerFile(String uri, long size, String version) {
  public static ContainerFile of(FileSplit split) {
    return new ContainerFile(split.uri(), split.fileSize(), split.version());
  }

  public ObjectReader openReader() {
    return ObjectStores.open(uri).openReader(new ObjectInfo("", size, version));
  }

  public WaybillException translateFailure(Exception failure) {
    return failure instanceof WaybillException known
        ? known
        : new WaybillException(
            ErrorCode.CORRUPT_FILE, "Cannot read %s: %s".formatted(uri, failure), failure);
  }
}
