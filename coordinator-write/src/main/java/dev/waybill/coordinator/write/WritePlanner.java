package dev.waybill.coordinator.write;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.coordinator.record.WritePlan;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.stage.HashedDirectories;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.plan.stage.TableOutput;
import dev.waybill.plan.stage.TableRows;
import dev.waybill.storage.iceberg.CatalogTable;
import dev.waybill.storage.iceberg.IcebergErrors;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Decides where and in which form one statement writes the files of its table. */
public final class WritePlanner implements OutputPlanner {
  /** Stands for a location that is not yet known. */
  private static final String PROVISIONAL_LOCATION = "/provisional";

  private final TableChange change;
  private final TargetTable table;
  private final String writeId;

  private WritePlanner(TableChange change, TargetTable table, String writeId) {
    this.change = change;
    this.table = table;
    this.writeId = writeId;
  }

  /** {@code current} is the table that the change modifies or, in an external catalog, replaces. */
  public static OutputPlanner of(
      String name,
      TableChange change,
      Optional<TargetTable> current,
      TableLoader tables,
      Submission submission,
      Collection<TableSnapshot> inputs) {
    if (change instanceof TableChange.WriteDirectory write) {
      return DirectoryPlanner.of(
          name, write, submission, createWriteId(), tables.findProtectedLocations(submission));
    }
    TargetTable table = prepareTable(name, change, current, tables);
    if (!tables.isExternal(name)) {
      // Caches identify a file by its table's UUID and its path, so a statement that a restored
      // store executes on other inputs needs other paths.
      List<String> parts = new ArrayList<>(List.of(Version3Records.getCommitId(submission)));
      if (!(change instanceof TableChange.Create)) {
        inputs.stream().map(TableSnapshot::getContentId).sorted().forEach(parts::add);
      }
      return new WritePlanner(change, table, IdDigests.deriveId(parts));
    } else if (change instanceof TableChange.Drop) {
      ExternalDrop.checkNotTombstone(name);
    }
    var planner = new WritePlanner(change, table, createWriteId());
    ProtectedLocations protectedLocations = tables.findProtectedLocations(submission);
    for (String uri : listDirectoryUris(table, change, planner.writeId)) {
      if (protectedLocations.containsUri(uri)) {
        throw new WaybillException(
            ErrorCode.PERMISSION_DENIED,
            "Cannot write %s, because its directory %s is in the store or in a source table"
                .formatted(name, uri));
      }
    }
    return planner;
  }

  /** Returns the external write {@code plan} of this build with new directories. */
  static PlanRecord renewWriteId(PlanRecord plan) {
    String oldId = plan.getWrite().getWriteId();
    String newId = createWriteId();
    QueryPlan query = PlanCodec.decodePlan(plan.getPlan().toByteArray());
    List<Stage> stages = new ArrayList<>(query.stages());
    if (stages.getLast().output() instanceof StageOutput.Result(var fields, var files)
        && files != null) {
      Stage last = stages.removeLast();
      var output =
          new TableOutput(
              files.directory().replace(oldId, newId),
              files.isInResultDirectory(),
              files.hashesDirectory(),
              files.schema(),
              files.requiredIndexes(),
              files.rows(),
              files.targetFileBytes(),
              files.textFormat());
      stages.add(
          new Stage(
              last.id(),
              last.root(),
              new StageOutput.Result(fields, output),
              last.awaitedStageIds(),
              last.triggersReplan(),
              last.isSingleTask()));
    }
    return plan.toBuilder()
        .setPlan(
            ByteString.copyFrom(
                PlanCodec.encodePlan(
                    new QueryPlan(
                        stages, query.tables(), query.partitionCount(), query.logicalPlan()))))
        .setWrite(
            plan.getWrite().toBuilder()
                .setWriteId(newId)
                .clearDirectoryUris()
                .addAllDirectoryUris(
                    plan.getWrite().getDirectoryUrisList().stream()
                        .map(uri -> uri.replace(oldId, newId))
                        .toList()))
        .build();
  }

  /**
   * Other clusters and copies of this store write to the same external tables, so no id that
   * derives from the log names a directory that only this execution uses.
   */
  private static String createWriteId() {
    return IdDigests.deriveId(List.of(UUID.randomUUID().toString()));
  }

  private static TargetTable prepareTable(
      String name, TableChange change, Optional<TargetTable> current, TableLoader tables) {
    if (!(change instanceof TableChange.Create creation)) {
      TargetTable table = current.orElseThrow();
      if (change instanceof TableChange.ChangeRows && table.metadata().formatVersion() == 1) {
        throw new WaybillException(
            ErrorCode.UNSUPPORTED_FEATURE,
            "DELETE, UPDATE and MERGE are not supported on Iceberg format version 1, which %s has. Upgrade it to version 2"
                .formatted(name));
      } else if (change instanceof TableChange.Alter(var steps)) {
        var _ = TableAlterations.previewSteps(table, steps);
      }
      return table;
    }
    TableMetadata metadata =
        TableDefinitions.createMetadata(
            creation,
            PROVISIONAL_LOCATION,
            current.map(table -> TableClock.of(table).toHostTime(table).metadata()).orElse(null));
    if (tables.isExternal(name) && metadata.location().equals(PROVISIONAL_LOCATION)) {
      metadata =
          TableDefinitions.createMetadata(
              creation, requestLocation(tables.getExternalTable(name), metadata), null);
    }
    return TargetTable.of(metadata);
  }

  /** Returns the state that a check assumes after {@code change}, or empty if its columns stay. */
  public static Optional<TableState> assumeChange(
      TableChange change, Supplier<TargetTable> current) {
    TableMetadata metadata;
    if (change instanceof TableChange.Create creation) {
      metadata = TableDefinitions.createMetadata(creation, PROVISIONAL_LOCATION, null);
    } else if (change instanceof TableChange.Alter(var steps)) {
      metadata =
          TableMetadata.buildFrom(TableAlterations.previewSteps(current.get(), steps))
              .removeRef(SnapshotRef.MAIN_BRANCH)
              .build();
    } else {
      return Optional.empty();
    }
    return Optional.of(
        TableState.newBuilder()
            .setSnapshotId(TableVersion.NO_SNAPSHOT_ID)
            .setAssumedMetadata(TableMetadataParser.toJson(metadata))
            .build());
  }

  @Override
  public StageOutput.Result createOutput(TableRows rows) {
    TableDefinition definition = TableDefinitions.describeTable(table.metadata());
    String path = table.getDataPath(writeId);
    return new StageOutput.Result(
        TableOutput.RESULT_FIELDS,
        new TableOutput(
            isInResultDirectory() ? table.relativizePath(path) : table.resolvePath(path),
            isInResultDirectory(),
            table.hashesDataPath(),
            TableDefinitions.createFileSchema(table, change),
            definition.requiredNames().stream().map(definition::findColumnIndex).toList(),
            rows,
            table.getTargetFileBytes(),
            /* textFormat= */ null));
  }

  @Override
  public WritePlan.Builder describeWrite() {
    var write =
        WritePlan.newBuilder()
            .setChange(ByteString.copyFrom(PlanCodec.encodeChange(change)))
            .setWriteId(writeId)
            .setDefinitionDigest(TableDefinitions.computeDigest(table.metadata(), change));
    return isInResultDirectory()
        ? write
        : write
            .setRootUri(table.rootUri())
            .addAllDirectoryUris(listDirectoryUris(table, change, writeId));
  }

  /** Returns the data directory, the metadata directory, and any hashed ones. */
  static List<String> listDirectoryUris(TargetTable table, TableChange change, String writeId) {
    if (change instanceof TableChange.Drop) {
      return List.of();
    }
    String dataUri = table.resolvePath(table.getDataPath(writeId));
    List<String> uris =
        new ArrayList<>(List.of(dataUri, table.resolvePath(table.getMetadataPath(writeId))));
    if (table.hashesDataPath()) {
      uris.addAll(HashedDirectories.listDirectories(dataUri));
    }
    return uris;
  }

  /** The definition digest covers the hashing, which a replacement of the table may change. */
  static boolean hasSameDirectories(TargetTable table, TableChange change, WritePlan write) {
    return Iterables.elementsEqual(
        Iterables.limit(listDirectoryUris(table, change, write.getWriteId()), 2),
        Iterables.limit(write.getDirectoryUrisList(), 2));
  }

  private boolean isInResultDirectory() {
    return table.rootUri().equals(PROVISIONAL_LOCATION);
  }

  private static String requestLocation(CatalogTable table, TableMetadata definition) {
    try {
      return ExternalCreation.stageCreation(table, definition, null).currentMetadata().location();
    } catch (RuntimeException e) {
      throw IcebergErrors.translateFailure("Cannot create " + table.identifier(), e);
    }
  }
}
