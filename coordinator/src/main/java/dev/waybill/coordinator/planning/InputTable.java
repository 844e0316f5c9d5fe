package dev.waybill.coordinator.planning;

import com.google.protobuf.ByteString;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableSnapshotCodec;

/** A table snapshot with its stored form and the digest of that form. */
public record InputTable(TableSnapshot snapshot, ByteString content, String digest) {
  public static InputTable encodeSnapshot(TableSnapshot snapshot) {
    return new InputTable(
        snapshot,
        ByteString.copyFrom(TableSnapshotCodec.encodeSnapshot(snapshot)),
        TableSnapshotCodec.computeDigest(snapshot));
  }

  public static InputTable decodeSnapshot(ByteString content, String digest) {
    return new InputTable(
        TableSnapshotCodec.decodeSnapshot(content.toByteArray()), content, digest);
  }

  boolean hasContentOf(TableSnapshot other) {
    return snapshot.name().equals(other.name())
        && snapshot.uri().equals(other.uri())
        && snapshot.schema().equals(other.schema())
        && snapshot.files().equals(other.files());
  }
}
