package dev.waybill.coordinator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.migration.Version1Queries;
import dev.waybill.coordinator.record.ArchivedQuery;
import dev.waybill.coordinator.record.ArchivedRun;
import dev.waybill.coordinator.record.AuditPage;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunOverview;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.Version1Index;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The stored summaries and result files of finished queries, and finished runs. Operations block.
 *
 * <p>The log does not fence these writes, so each is harmless when a former leader performs it at
 * any later time: it follows from a durable summary, a summary changes only to a tombstone, and
 * nothing overwrites a tombstone.
 */
public final class QueryArchive implements Version1Queries.Archive {
  private static final int FORMAT_VERSION = 5;
  private static final String AUDIT_PREFIX = "audit/";
  private static final String RUN_PREFIX = "runs/";
  private static final String RUN_ID_PREFIX = "run-ids/";
  private static final int OVERVIEW_READER_COUNT = 16;
  private static final int MAX_PLAIN_TOMBSTONE_BYTES = 64;
  private static final String VERSION_1_INDEX_KEY = "version-1-queries";
  private static final String ROW_DIGEST_PREFIX = "row-digests/";
  private static final String SUMMARY_PREFIX = "queries/";

  private final ObjectStore store;
  private final Consumer<WaybillException> corruptionHandler;

  public QueryArchive(ObjectStore store) {
    this(
        store,
        error -> {
          throw error;
        });
  }

  /** A corrupt object counts as absent unless {@code corruptionHandler} throws. */
  QueryArchive(ObjectStore store, Consumer<WaybillException> corruptionHandler) {
    this.store = store;
    this.corruptionHandler = corruptionHandler;
  }

  @Override
  public Optional<QuerySummary> readSummary(QueryId queryId) {
    return readObject(SUMMARY_PREFIX + queryId, QuerySummary.parser());
  }

  public Optional<LoggedRun> readRun(SubmissionId submissionId) {
    return readObject(RUN_PREFIX + submissionId, ArchivedRun.parser())
        .map(LoggedRun::decodeArchivedRun);
  }

  /** Stores {@code run}, all of whose outcomes must be durable in the log. */
  public void writeRun(LoggedRun run) {
    store.putObject(RUN_PREFIX + run.getId(), encodeObject(run.createArchivedRun().toByteString()));
    RunRecord record = run.getRecord();
    if (!record.getRunId().isEmpty() && !record.getIsSingleQuery()) {
      store.putObject(
          getOverviewDirectory(new RunId(record.getRunId())) + "/" + run.getId(),
          encodeObject(run.createOverview(record.getStatementsCount()).toByteString()));
    }
  }

  /** Returns the archived submissions of {@code runId}, of all users. */
  public List<RunOverview> readOverviews(RunId runId) {
    return BackgroundThreads.mapConcurrently(
            store.listObjects(getOverviewDirectory(runId)),
            OVERVIEW_READER_COUNT,
            object -> readObject(object.key(), RunOverview.parser()))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Stores the digest of the rows of an input, which follows from the files that {@code key}
   * covers.
   */
  public void writeRowDigest(String key, String digest) {
    boolean _ =
        store.putIfAbsent(
            ROW_DIGEST_PREFIX + key, encodeObject(StringValue.of(digest).toByteString()));
  }

  public Optional<String> readRowDigest(String key) {
    return readObject(ROW_DIGEST_PREFIX + key, StringValue.parser()).map(StringValue::getValue);
  }

  /** Stores {@code page}, all of whose events must be durable in the log. */
  public void writeAuditPage(AuditLog.Range page) {
    store.putObject(
        AUDIT_PREFIX + page.firstSequence(),
        encodeObject(AuditPage.newBuilder().addAllEvents(page.records()).build().toByteString()));
  }

  public Optional<AuditLog.Range> readAuditPage(long firstSequence) {
    return readObject(AUDIT_PREFIX + firstSequence, AuditPage.parser())
        .map(page -> new AuditLog.Range(firstSequence, page.getEventsList()));
  }

  @Override
  public Optional<Version1Index> readVersion1Index() {
    return readObject(VERSION_1_INDEX_KEY, Version1Index.parser());
  }

  /** Every leader derives the same index, because no build adds a query of that version. */
  @Override
  public void writeVersion1Index(Version1Index index) {
    store.putObject(VERSION_1_INDEX_KEY, encodeObject(index.toByteString()));
  }

  /** Stores {@code summary}, which must be durable in the log. */
  public void writeSummary(QuerySummary summary) {
    String key = SUMMARY_PREFIX + QueryRecords.getQueryId(summary);
    byte[] content = encodeObject(summary.toByteString());
    if (summary.getIsDeleted()) {
      store.putObject(key, content);
    } else {
      boolean _ = store.putIfAbsent(key, content);
    }
  }

  /** Deletes the query's files that the durable {@code summary} does not name. It has no table. */
  public void deleteExcludedFiles(QuerySummary summary) {
    if (summary.hasResult()) {
      deleteExcludedFiles(summary, SavedResult.getDefaultInstance());
    } else {
      store.deleteDirectory(StoreKeys.getResultDirectory(summary.getSubmission().getQueryId()));
    }
  }

  /** Also keeps the subdirectories, and the files of the {@code table} that the query created. */
  public void deleteExcludedFiles(QuerySummary summary, SavedResult table) {
    String directory = StoreKeys.getResultDirectory(summary.getSubmission().getQueryId());
    Set<String> committedKeys =
        listKeys(directory, summary.getResult().toBuilder().mergeFrom(table).build());
    // Other statements write to the subdirectories of a table's directory.
    store.visitObjects(
        directory,
        name -> !name.endsWith("/"),
        object -> {
          if (!committedKeys.contains(object.key())) {
            store.deleteObject(object.key());
          }
        });
    if (summary.hasResult()
        && (!summary.hasCatalogChange() || summary.getCatalogChange().getIsInPlace())) {
      store.deleteUnfinishedWrites(directory);
    }
  }

  /**
   * Deletes a dropped table, whose release must be durable, but not the {@code result} of its
   * CREATE.
   */
  public void deleteTableFiles(QueryId queryId, SavedResult result) {
    String directory = StoreKeys.getResultDirectory(queryId.value());
    Set<String> resultKeys = listKeys(directory, result);
    if (resultKeys.isEmpty()) {
      store.deleteDirectory(directory);
      return;
    }
    for (String child : store.listChildren(directory)) {
      String key = directory + "/" + child;
      if (!child.endsWith("/") && !resultKeys.contains(key)) {
        store.deleteObject(key);
      } else if (resultKeys.stream().noneMatch(kept -> kept.startsWith(key))) {
        store.deleteDirectory(key.substring(0, key.length() - 1));
      }
    }
    store.listObjects(directory).stream()
        .filter(object -> !resultKeys.contains(object.key()))
        .forEach(object -> store.deleteObject(object.key()));
  }

  /** Returns the archived queries, except those whose tombstone has nothing but their id. */
  @Override
  public List<QueryId> listArchivedQueryIds() {
    List<QueryId> queryIds = new ArrayList<>();
    store.visitObjects(
        SUMMARY_PREFIX.replace("/", ""),
        object -> {
          String name = object.key().substring(SUMMARY_PREFIX.length());
          if (object.size() > MAX_PLAIN_TOMBSTONE_BYTES && IdDigests.isValid(name)) {
            queryIds.add(new QueryId(name));
          }
        });
    return queryIds;
  }

  private static Set<String> listKeys(String directory, SavedResult result) {
    return result.getFilesList().stream()
        .map(file -> directory + "/" + file.getName())
        .collect(Collectors.toSet());
  }

  /** Returns the ids of the queries that have a result directory. */
  public List<QueryId> listResultQueryIds() {
    return store.listChildren(StoreKeys.RESULTS_DIRECTORY).stream()
        .map(name -> name.replace("/", ""))
        .filter(IdDigests::isValid)
        .map(QueryId::new)
        .toList();
  }

  private static String getOverviewDirectory(RunId runId) {
    return RUN_ID_PREFIX + IdDigests.deriveId(List.of(runId.value()));
  }

  private static byte[] encodeObject(ByteString content) {
    return ArchivedQuery.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setContent(content)
        .setChecksum(computeChecksum(content))
        .build()
        .toByteArray();
  }

  private <T> Optional<T> readObject(String key, Parser<T> parser) {
    return store
        .readObject(key)
        .flatMap(bytes -> decodeObject(store.resolveUri(key), bytes, parser));
  }

  private <T> Optional<T> decodeObject(String uri, byte[] content, Parser<T> parser) {
    try {
      ArchivedQuery archived = ArchivedQuery.parseFrom(content);
      if (archived.getFormatVersion() > FORMAT_VERSION) {
        throw new WaybillException(
            ErrorCode.CORRUPT_FILE,
            "%s has format version %d, which requires a later Waybill; this build reads up to %d"
                .formatted(uri, archived.getFormatVersion(), FORMAT_VERSION));
      }
      if (archived.getContent().isEmpty()
          || archived.getChecksum() != computeChecksum(archived.getContent())) {
        corruptionHandler.accept(
            new WaybillException(ErrorCode.CORRUPT_FILE, uri + " has a wrong checksum"));
        return Optional.empty();
      }
      return Optional.of(parser.parseFrom(archived.getContent()));
    } catch (InvalidProtocolBufferException e) {
      corruptionHandler.accept(
          new WaybillException(
              ErrorCode.CORRUPT_FILE, uri + " is malformed: " + e.getMessage(), e));
      return Optional.empty();
    }
  }

  private static int computeChecksum(ByteString bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
