package dev.waybill.coordinator.write;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.coordinator.record.CommitAttempt;
import dev.waybill.coordinator.write.TableCommitter.AttemptStatus;
import dev.waybill.storage.iceberg.CatalogTable;
import dev.waybill.storage.iceberg.IcebergErrors;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/**
 * Drops a table of a REST catalog, so that no delayed request affects a later table of that name.
 *
 * <p>The protocol's drop has no precondition, but a rename fails if its destination exists. The
 * table is therefore renamed to a tombstone, whose name is unique to the statement. The statement
 * is applied once the tombstone exists, which from then on fences every copy of the request.
 */
final class ExternalDrop {
  private static final String TOMBSTONE_PREFIX = "waybill_dropped_";

  private final CatalogTable table;
  private final CatalogTable tombstone;
  private final String tableUuid;

  ExternalDrop(TableLoader tables, CommitAttempt attempt) {
    table = tables.getExternalTable(attempt.getOutcome().getCatalogChange().getName());
    tableUuid = attempt.getTableUuid();
    String name = TOMBSTONE_PREFIX + IdDigests.deriveId(List.of(attempt.getQueryId(), tableUuid));
    tombstone =
        new CatalogTable(table.catalog(), TableIdentifier.of(table.identifier().namespace(), name));
  }

  /** Throws if {@code tableName} is that of a tombstone, which is its request's only fence. */
  static void checkNotTombstone(String tableName) {
    if (tableName.matches(".*\\." + TOMBSTONE_PREFIX + "[0-9a-f]{24}")) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Cannot drop %s, because it keeps a delayed request of an earlier DROP from removing a newer table"
              .formatted(tableName));
    }
  }

  /** See {@link TableCommitter#applyAttempt}. */
  AttemptStatus applyAttempt(boolean mayHaveBeenSent) {
    boolean isUncertain = mayHaveBeenSent;
    try {
      if (!mayHaveBeenSent || tombstone.loadMetadata().isEmpty()) {
        if (table.loadMetadata().map(TableMetadata::uuid).equals(Optional.of(tableUuid))) {
          table.catalog().renameTable(table.identifier(), tombstone.identifier());
        } else if (mayHaveBeenSent) {
          // The table is gone, but a rename may still be in flight.
          createTombstone();
        } else {
          return AttemptStatus.FAILED;
        }
      }
      isUncertain = true;
      restoreOtherTable();
      return AttemptStatus.APPLIED;
    } catch (AlreadyExistsException | NoSuchTableException e) {
      throw new WaybillException(
          ErrorCode.IO_ERROR, "Another request has changed " + table.identifier(), e);
    } catch (RuntimeException e) {
      WaybillException error =
          IcebergErrors.translateFailure(
              "Cannot drop %s by renaming it to %s"
                  .formatted(table.identifier(), tombstone.identifier()),
              ExternalCommit.translateRejection(e));
      throw isUncertain && !error.getCode().isRetryable()
          ? new WaybillException(ErrorCode.COMMIT_STATE_UNKNOWN, error.getMessage(), e)
          : error;
    }
  }

  /** Creates an empty tombstone unless one exists. */
  void createTombstone() {
    FenceTables.createFence(tombstone);
  }

  /** Reverts the rename of a table that another engine created while the request was in flight. */
  private void restoreOtherTable() {
    if (tombstone
        .loadMetadata()
        .filter(renamed -> !renamed.uuid().equals(tableUuid) && !FenceTables.isFence(renamed))
        .isPresent()) {
      table.catalog().renameTable(tombstone.identifier(), table.identifier());
      createTombstone();
    }
  }

  /** See {@link TableCommitter#dropTombstone}. */
  boolean dropTombstone() {
    try {
      return tombstone.catalog().dropTable(tombstone.identifier(), /* purge= */ false);
    } catch (RuntimeException e) {
      throw IcebergErrors.translateFailure("Cannot drop " + tombstone.identifier(), e);
    }
  }
}
