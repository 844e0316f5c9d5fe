package dev.waybill.coordinator;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees space in a store that is too full for the log. Files are deleted only after the failure of
 * their query is logged, so a reserve object holds the space for that record. Operations block.
 */
record FullStoreRecovery(ObjectStore store) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullStoreRecovery.class);
  private static final String RESERVE_KEY = "reserve";
  private static final int RESERVE_BYTES = 1 << 20;

  /** What is deleted if the reserve is missing or too small. Coordinators rebuild all of it. */
  private static final List<String> REBUILDABLE_DIRECTORIES = List.of("index", "probes", "lease");

  /** The directories, as keys, to which an unfinished query writes. */
  private record UncommittedFiles(
      DurableState.LoggedQuery query, List<String> directories, long sizeBytes) {}

  /** Creates the reserve of a directory store, unless it exists or would take the last space. */
  void createReserve() {
    if (ObjectStores.isRemote(store.getUri())) {
      return;
    }
    try {
      if (store.findObject(RESERVE_KEY).isEmpty()
          && Path.of(store.getUri()).toFile().getUsableSpace() > 2L * RESERVE_BYTES) {
        // A file system may compress zeros.
        byte[] content = new byte[RESERVE_BYTES];
        ThreadLocalRandom.current().nextBytes(content);
        store.putObject(RESERVE_KEY, content);
      }
    } catch (WaybillException e) {
      LOGGER.warn("Creating the store's reserve failed and will be repeated: {}", e.getMessage());
    }
  }

  /**
   * Releases the reserve, fences every leader, fails the unfinished query with the largest files
   * and deletes them.
   */
  void freeSpace() {
    LOGGER.error("The store {} is too full for the log; freeing space", store.getUri());
    store.deleteObject(RESERVE_KEY);
    try {
      failLargestQuery();
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
      REBUILDABLE_DIRECTORIES.forEach(store::deleteDirectory);
      store.deleteUnfinishedWrites("");
      failLargestQuery();
    }
  }

  private void failLargestQuery() {
    List<UncommittedFiles> selection = new ArrayList<>();
    FencedLog.appendAsFence(
        store,
        recovery -> {
          selection.clear();
          findLargestFiles(DurableState.replayLog(recovery)).ifPresent(selection::add);
          return selection.stream().map(this::encodeFailure).toList();
        });
    selection.forEach(files -> files.directories().forEach(store::deleteDirectory));
  }

  private Optional<UncommittedFiles> findLargestFiles(DurableState state) {
    return state.getUnfinishedQueries().stream()
        .filter(query -> {
          var queryId = new QueryId(query.submission().getQueryId());
          return state.findCommitAttempt(queryId).isEmpty()
              && state.getCatalog().findTableOwnedBy(queryId).isEmpty();
        })
        .map(this::measureFiles)
        .filter(files -> files.sizeBytes() > 0)
        .max(Comparator.comparingLong(UncommittedFiles::sizeBytes));
  }

  private UncommittedFiles measureFiles(DurableState.LoggedQuery query) {
    String resultDirectory = StoreKeys.getResultDirectory(query.submission().getQueryId());
    List<String> directories = new ArrayList<>(List.of(resultDirectory));
    Stream.ofNullable(query.plan())
        .flatMap(plan -> plan.getWrite().getDirectoryUrisList().stream())
        .filter(uri -> uri.startsWith(store.resolveUri(StoreKeys.getResultDirectory(""))))
        .map(uri -> uri.substring(store.getUri().length() + 1))
        .filter(directory -> !directory.startsWith(resultDirectory))
        .forEach(directories::add);
    var sizeBytes = new LongAdder();
    directories.forEach(
        directory -> store.visitObjects(directory, object -> sizeBytes.add(object.size())));
    return new UncommittedFiles(query, directories, sizeBytes.sum());
  }

  private byte[] encodeFailure(UncommittedFiles files) {
    var error =
        new WaybillException(
            ErrorCode.DISK_FULL,
            "The store %s is full, and this statement's %d bytes are the most of any unfinished one"
                .formatted(store.getUri(), files.sizeBytes()));
    var summary =
        QuerySummary.newBuilder()
            .setSubmission(files.query().submission())
            .setEndTimeMillis(System.currentTimeMillis())
            .setFailure(QueryRecords.encodeFailure(error));
    files.directories().stream()
        .skip(1)
        .forEach(
            directory -> summary.getWriteDirectoriesBuilder().addUris(store.resolveUri(directory)));
    return LogRecord.newBuilder().setQueryFinished(summary).build().toByteArray();
  }
}
