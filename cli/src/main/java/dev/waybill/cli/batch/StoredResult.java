package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.storage.writer.ParquetConcatenator;
import dev.waybill.storage.writer.ParquetPartStream;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;

/** The files of a result in a store on S3, which the client can read with its own credentials. */
record StoredResult(ObjectStore store, List<Field> fields, List<ObjectInfo> files) {
  private static final int CONCURRENT_READ_COUNT = 16;

  /**
   * Writes one Parquet file. S3 copies the pages of large files, and the others pass through this
   * process. Random bytes before the footer give the file a new ETag.
   */
  void concatenateFiles(ObjectWriter writer) {
    List<ObjectInfo> smallFiles = files.stream().filter(file -> !isLarge(file)).toList();
    Iterator<ParquetFooter> largeFooters =
        files.stream()
            .filter(StoredResult::isLarge)
            .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, this::readFooter))
            .iterator();
    try (var smallParts = new ParquetPartStream(store, smallFiles, 0);
        var concatenator = new ParquetConcatenator(fields, writer)) {
      for (ObjectInfo file : files) {
        if (isLarge(file)) {
          writer.copyRange(store, file, Integer.BYTES, concatenator.skipFile(largeFooters.next()));
        } else {
          concatenator.appendFile(smallParts, file.size());
        }
      }
      writer.write(UUID.randomUUID().toString().getBytes(UTF_8));
      concatenator.finishFile();
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot copy a result from " + store.getUri(), e);
    }
  }

  private static boolean isLarge(ObjectInfo file) {
    return file.size() > ObjectWriter.MIN_COPIED_RANGE_BYTES;
  }

  private ParquetFooter readFooter(ObjectInfo object) {
    try (ParquetFile file = ParquetFile.openUncached(store, object)) {
      return file.getFooter();
    }
  }
}
