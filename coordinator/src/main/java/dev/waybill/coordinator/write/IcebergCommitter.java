package dev.waybill.coordinator.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.CommitAttempt;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.coordinator.record.WriteDirectories;
import dev.waybill.coordinator.record.WritePlan;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.coordinator.state.WriteCleanup;
import dev.waybill.coordinator.write.TableCommitter.Conflict;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.storage.iceberg.StoredTypes;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.TableVersion;
import dev.waybill.storage.writer.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/** Commits writes to the Iceberg tables of the built-in catalog and of REST catalogs. */
public final class IcebergCommitter implements TableCommitter {
  /** The result of a write whose files are not the result themselves. */
  public static final List<Field> REPORT_FIELDS =
      List.of(new Field("row_count", Type.BIGINT), new Field("snapshot_id", Type.BIGINT));

  /** A table of more files is not also the result of its CREATE, which one log record lists. */
  private static final int MAX_RESULT_FILE_COUNT = 20_000;

  private final TableLoader tables;

  public IcebergCommitter(TableLoader tables) {
    this.tables = tables;
  }

  @Override
  public Preparation prepareCommit(CommitRequest request) {
    try {
      return stageCommit(request);
    } catch (NotFoundException e) {
      // Another writer can expire the snapshot that this step loaded.
      throw new WaybillException(ErrorCode.IO_ERROR, String.valueOf(e.getMessage()), e);
    } catch (ValidationException e) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot change %s: %s"
              .formatted(request.plan().getCatalogChange().getName(), e.getMessage()),
          e);
    }
  }

  @Override
  public void verifyRepetition(
      Submission submission, PlanRecord plan, @Nullable CatalogEntry entry) {
    LaterWrites.verifyPlan(tables.addCatalogs(submission), submission, plan, entry);
  }

  @Override
  public boolean applyAttempt(
      Submission submission, CommitAttempt attempt, boolean mayHaveBeenSent) {
    TableLoader loader = tables.addCatalogs(submission);
    if (attempt.getOutcome().getCatalogChange().getIsDrop()) {
      return new ExternalDrop(loader, attempt).applyAttempt(mayHaveBeenSent);
    }
    return attempt.getCreatedMetadata().isEmpty()
        ? new ExternalCommit(loader, attempt).applyAttempt(mayHaveBeenSent)
        : new ExternalCreation(loader, attempt).applyAttempt(mayHaveBeenSent);
  }

  @Override
  public boolean dropTombstone(Submission submission, CommitAttempt attempt) {
    return new ExternalDrop(tables.addCatalogs(submission), attempt).dropTombstone();
  }

  private Preparation stageCommit(CommitRequest request) {
    WritePlan write = request.plan().getWrite();
    CatalogChange catalogChange = request.plan().getCatalogChange();
    TableChange change = PlanCodec.decodeChange(write.getChange().toByteArray());
    String resultUri = tables.getRootUri(request.submission().getQueryId());
    TargetTable current =
        write.getRootUri().isEmpty()
            ? null
            : tables
                .addCatalogs(request.submission())
                .loadTable(catalogChange.getName(), request.entry())
                .orElse(null);
    TargetTable base = current;
    if (change instanceof TableChange.Create creation) {
      String rootUri = write.getRootUri().isEmpty() ? resultUri : write.getRootUri();
      base =
          TargetTable.of(
              TableDefinitions.createMetadata(
                  creation, rootUri, current == null ? null : current.metadata()));
      if (current != null) {
        if (!catalogChange.getReplacesExisting() || !current.rootUri().equals(rootUri)) {
          return Conflict.INVALID_FILES;
        }
      }
    }
    if (current != null && !catalogChange.getIsInPlace() && !write.hasReadSnapshotId()) {
      LaterWrites.verifyTableRemoval(new StagedTable(current, "").getTable(), request.submission());
    }
    if (base == null
        || !TableDefinitions.computeDigest(base.metadata(), change)
            .equals(write.getDefinitionDigest())) {
      return Conflict.INVALID_FILES;
    }
    long baseSnapshotId = current == null ? TableVersion.NO_SNAPSHOT_ID : current.getSnapshotId();
    if (write.hasReadSnapshotId()
        && write.getReadSnapshotId() != baseSnapshotId
        && !(change instanceof TableChange.Compact)) {
      return Conflict.NEW_SNAPSHOT;
    }
    var staged = new StagedTable(base, write.getWriteId());
    var files = new TaskFiles(request.taskResult(), resultUri);
    var stager = new ChangeStager(staged, files, request);
    if (!stager.tryStageChange(change)) {
      return Conflict.INVALID_FILES;
    }
    TableState state =
        saveState(
            staged,
            Objects.requireNonNullElse(request.entry(), CatalogEntry.getDefaultInstance())
                .getState(),
            catalogChange.getIsExternal());
    QuerySummary outcome =
        QuerySummary.newBuilder()
            .setCatalogChange(catalogChange.toBuilder().setState(state))
            .putAllContentIdsByInput(request.plan().getContentIdsByInputMap())
            .setResult(
                listResultFiles(write, staged, files)
                    .orElseGet(
                        () -> writeReport(resultUri, staged, stager.getAffectedRowCount(), state)))
            .setWriteDirectories(
                describeDirectories(write, staged, files, stager.listObsoleteUris()))
            .build();
    boolean requiresRequest =
        catalogChange.getIsExternal()
            && (catalogChange.getIsDrop() || !staged.current().changes().isEmpty());
    return requiresRequest
        ? new Pending(
            ExternalCommit.describeAttempt(current, staged)
                .setQueryId(request.submission().getQueryId())
                .setOutcome(outcome)
                .build())
        : new Complete(outcome);
  }

  /** Describes the staged version. For a built-in table it also writes the metadata file. */
  private TableState saveState(StagedTable staged, TableState previous, boolean isExternal) {
    TableMetadata metadata = staged.current();
    var state =
        TableState.newBuilder()
            .setSnapshotId(TargetTable.of(metadata).getSnapshotId())

            // Format version 1 has no sequence numbers.
            .setSequenceNumber(
                metadata.formatVersion() == 1
                    ? previous.getSequenceNumber() + 1
                    : metadata.lastSequenceNumber())
            .setOldestSequenceNumber(SnapshotExpiry.getOldestSequenceNumber(metadata));
    if (!isExternal) {
      String path = staged.metadataFileLocation("metadata.json");
      writeFile(staged, path, TableMetadataParser.toJson(metadata));
      tables.cacheMetadata(
          staged.getBase().rootUri(), staged.getBase().resolvePath(path), metadata);
      state.setMetadataPath(staged.getBase().relativizePath(path));
    }
    return state.build();
  }

  private static WriteDirectories describeDirectories(
      WritePlan write, StagedTable staged, TaskFiles files, List<String> obsoleteUris) {
    TargetTable table = staged.getBase();
    if (!obsoleteUris.isEmpty()) {
      writeFile(
          staged,
          staged.metadataFileLocation(WriteCleanup.OBSOLETE_LIST_SUFFIX),
          String.join("\n", obsoleteUris));
    }
    return WriteDirectories.newBuilder()
        .addAllUris(WritePlanner.listDirectoryUris(table, write.getWriteId()))
        .addAllCommittedPrefixes(files.listAttemptNames())
        .addCommittedPrefixes(staged.getFilePrefix())
        .build();
  }

  /** Returns the data files of a new built-in table, if they can also serve as a query result. */
  private static Optional<SavedResult> listResultFiles(
      WritePlan write, StagedTable staged, TaskFiles files) {
    if (!write.getRootUri().isEmpty()) {
      return Optional.empty();
    }
    List<Field> fields = TableDefinitions.describeTable(staged.current()).fields();
    if (files.countInsertedRows() == 0) {
      return Optional.of(writeResult(staged.getBase().rootUri(), staged, fields, List.of()));
    }
    return Optional.of(
            files
                .streamFiles()
                .limit(MAX_RESULT_FILE_COUNT + 1L)
                .map(file ->
                    SavedResult.File.newBuilder()
                        .setName(
                            staged.getBase().relativizePath(staged.getDataFilePath(file.name())))
                        .setSizeBytes(file.sizeBytes())
                        .setRowCount(file.rowCount())
                        .build())
                .toList())
        .filter(list ->
            !list.isEmpty()
                && list.size() <= MAX_RESULT_FILE_COUNT
                && !StoredTypes.requiresDeclaration(fields))
        .map(list -> QueryRecords.encodeResult(fields, list));
  }

  private static SavedResult writeReport(
      String directoryUri, StagedTable staged, long rowCount, TableState state) {
    var row =
        new Batch(
            1,
            Values.createVector(Type.BIGINT, List.of(rowCount)),
            Values.createVector(Type.BIGINT, List.of(state.getSnapshotId())));
    return writeResult(directoryUri, staged, REPORT_FIELDS, List.of(row)).toBuilder()
        .setAffectedRowCount(rowCount)
        .build();
  }

  private static SavedResult writeResult(
      String directoryUri, StagedTable staged, List<Field> fields, List<Batch> batches) {
    var content = new ByteArrayOutputStream();
    var writer = new ParquetWriter(fields, content);
    batches.forEach(writer::addBatch);
    SavedResult.File file =
        SavedResult.File.newBuilder()
            .setName(staged.getFilePrefix() + ".parquet")
            .setSizeBytes(writer.finishFile())
            .setRowCount(writer.getRowCount())
            .build();
    ObjectStores.open(directoryUri).putObject(file.getName(), content.toByteArray());
    return QueryRecords.encodeResult(fields, List.of(file));
  }

  private static void writeFile(StagedTable staged, String path, String text) {
    try (OutputStream output = staged.io().newOutputFile(path).create()) {
      output.write(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
