package dev.waybill.cli.batch;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.server.SavedResults;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.writer.ParquetConcatenator;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** Chooses the form of each result in an output directory, and its path there. Thread-safe. */
final class ResultSaver {
  /** A smaller result is downloaded, which requires no listing and no rights on the store. */
  private static final long MIN_COPIED_RESULT_BYTES = 1 << 20;

  private static final Set<ErrorCode> STORE_ERRORS =
      Set.of(
          ErrorCode.IO_ERROR,
          ErrorCode.STORE_UNAVAILABLE,
          ErrorCode.CORRUPT_FILE,
          ErrorCode.INPUT_CHANGED);

  private final WaybillClient client;
  private final OutputDirectory output;
  private final long maxFileBytes;
  private final AtomicBoolean isCopyRefused = new AtomicBoolean();

  /** A result of more than {@code maxFileBytes} becomes a directory. */
  ResultSaver(WaybillClient client, OutputDirectory output, long maxFileBytes) {
    this.client = client;
    this.output = output;
    this.maxFileBytes = maxFileBytes;
  }

  void saveResult(String queryName, QueryId queryId) {
    QueryInfo query = client.getQuery(queryId);
    boolean isSplit = query.requireResult().computeSizeBytes() > maxFileBytes;
    if (tryCopyResult(queryName, query, isSplit)) {
      return;
    }
    if (isSplit) {
      output.writeResultDirectory(
          queryName,
          directory ->
              client.downloadResultFiles(
                  query,
                  index -> directory.resolve(OutputDirectory.formatPartName(index, "")),
                  LocalFiles::syncPath));
    } else {
      output.writeResult(queryName, file -> client.downloadResult(query, file));
    }
  }

  /** Returns false if the result must be downloaded. Files with intervals may need rewriting. */
  private boolean tryCopyResult(String queryName, QueryInfo query, boolean isSplit) {
    QueryResult result = query.requireResult();
    if (!output.isRemote()
        || isCopyRefused.get()
        || result.computeSizeBytes() < MIN_COPIED_RESULT_BYTES
        || ParquetConcatenator.mayRequireRewriting(result.fields())) {
      return false;
    }
    try {
      String storeUri = client.getResultLocations(query.queryId(), 0).storeUri();
      if (!ObjectStores.isRemote(storeUri)) {
        return false;
      }
      ObjectStore store = ObjectStores.open(storeUri);
      output.copyResult(
          queryName,
          new StoredResult(
              store,
              result.fields(),
              SavedResults.checkFilesExist(store, query, result.getParts())),
          isSplit);
      return true;
    } catch (WaybillException e) {
      if (!STORE_ERRORS.contains(e.getCode())) {
        throw e;
      }
      if (!isCopyRefused.getAndSet(true)) {
        LoggerFactory.getLogger(ResultSaver.class)
            .warn("Downloading the results, because a copy within S3 failed: {}", e.getMessage());
      }
      return false;
    }
  }
}
