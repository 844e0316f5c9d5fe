package dev.waybill.connect.session;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.state.SessionNames;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectWriter;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;

/** The state of a session as one request sees it. Not thread-safe. */
public final class Session {
  private static final int MAX_APPLIED_OPERATION_COUNT = 100;

  private final SessionStore sessions;
  private final ObjectStore store;
  private final String directory;
  private SessionRecord record;

  Session(SessionStore sessions, ObjectStore store, String directory, SessionRecord record) {
    this.sessions = sessions;
    this.store = store;
    this.directory = directory;
    this.record = record;
  }

  /** Returns a name that no other session of any principal has. */
  public String getKey() {
    return directory;
  }

  public SessionRecord getRecord() {
    return record;
  }

  public QuerySettings getSettings() {
    return SessionConfig.createSettings(record.getConfigMap());
  }

  public void updateRecord(Consumer<SessionRecord.Builder> change) {
    record = sessions.updateRecord(directory, change);
  }

  /** Applies {@code change}, unless the operation is a repetition of one that has applied it. */
  public void applyOperation(String operationId, Consumer<SessionRecord.Builder> change) {
    updateRecord(builder -> {
      List<String> appliedIds = List.copyOf(builder.getAppliedOperationIdsList());
      if (!appliedIds.contains(operationId)) {
        change.accept(builder);
        builder
            .clearAppliedOperationIds()
            .addAppliedOperationIds(operationId)
            .addAllAppliedOperationIds(
                Iterables.limit(appliedIds, MAX_APPLIED_OPERATION_COUNT - 1));
      }
    });
  }

  public boolean hasAppliedOperation(String operationId) {
    return record.getAppliedOperationIdsList().contains(operationId);
  }

  /** Stores an immutable object, and returns its id: the hexadecimal SHA-256 of {@code content}. */
  public String putObject(byte[] content) {
    String objectId = computeObjectId(content);
    store.putObject(getObjectKey(objectId), content);
    return objectId;
  }

  /**
   * Returns the name of the table with {@code digest}, whose Parquet file {@code writer} writes
   * once.
   */
  public String uploadTable(String digest, Consumer<OutputStream> writer) {
    String name = SessionNames.getUploadName(directory, digest);
    String key = SessionNames.findUploadKey(name).orElseThrow();
    if (store.findObject(key).isPresent()) {
      return name;
    }
    sessions.runLocked(
        key,
        () -> {
          if (store.findObject(key).isEmpty()) {
            try (ObjectWriter output = store.createObject(key)) {
              writer.accept(output);
              var _ = output.commit();
            }
          }
        });
    return name;
  }

  String getTablePrefix() {
    return SessionNames.getTablePrefix(directory);
  }

  public boolean hasObject(String objectId) {
    return store.findObject(getObjectKey(objectId)).isPresent();
  }

  public byte[] readObject(String objectId) {
    return store
        .readObject(getObjectKey(objectId))
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.INVALID_ARGUMENT, "The session has no object " + objectId));
  }

  public static String computeObjectId(byte[] content) {
    return Hashing.sha256().hashBytes(content).toString();
  }

  public String getObjectKey(String objectId) {
    if (!objectId.matches("[0-9a-f]{64}")) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "Expected a SHA-256 digest, but found " + objectId);
    }
    return directory + SessionNames.OBJECT_DIRECTORY + "/" + objectId;
  }
}
