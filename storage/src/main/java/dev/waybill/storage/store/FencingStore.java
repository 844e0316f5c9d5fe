package dev.waybill.storage.store;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** A store that can refuse the writes and deletions of a process that was paused. */
public interface FencingStore extends ObjectStore, DatedStore {
  /**
   * Like {@link #createObject}, but the commit fails after {@link #abortUpload}. {@code
   * uploadIdListener} is called before the commit, and prevents it by throwing.
   */
  ObjectWriter createAbortableObject(String key, Consumer<String> uploadIdListener);

  /** Aborts an upload of any process, unless it is already committed or aborted. */
  void abortUpload(String key, String uploadId);

  /**
   * Deletes one version of an object with a single request, which the store refuses once its own
   * clock has passed {@code startTime} plus {@code validity}, or if the object has another version.
   * After STORE_UNAVAILABLE, the request may still take effect.
   */
  void deleteObjectWithin(ObjectInfo object, Instant startTime, Duration validity);
}
