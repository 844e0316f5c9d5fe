package dev.waybill.storage.delta;

import dev.waybill.storage.lake.LakeFormat;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.PagedStore;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TimeTravel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A Delta Lake table: a directory with a transaction log. */
public final class DeltaFormat extends LakeFormat {
  static final String NAME = "delta";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public boolean recognizesTable(ObjectStore location) {
    return location instanceof PagedStore store
        ? !store.listPage(LogDirectory.NAME + "/", "").objects().isEmpty()
        : Files.isDirectory(Path.of(location.resolveUri(LogDirectory.NAME)));
  }

  @Override
  public Optional<TableSnapshot> resolveSnapshot(
      String tableName, ObjectStore location, FileIndex index) {
    return Optional.of(new DeltaTable(tableName, location, index).readSnapshot(null));
  }

  @Override
  public TableSnapshot restoreSnapshot(String tableName, String state, FileIndex index) {
    DeltaVersion version = DeltaVersion.parseState(state, index);
    TableSnapshot snapshot =
        version.resolveVersion(tableName, new TimeTravel.Version(version.version()));
    if (!(snapshot.version() instanceof DeltaVersion current && version.hasSameCommit(current))) {
      throw ObjectStores.createInputChangedError(version.uri(), "replaced");
    }
    return snapshot;
  }
}
