package dev.waybill.shuffle.run;

import dev.waybill.common.error.WaybillException;
import dev.waybill.metadata.StageId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees disk space without discarding work: it moves the least recently used shuffle file to the
 * {@link OverflowStore}, from which this worker still serves it. Thread-safe.
 */
final class FileOffloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileOffloader.class);

  /** Readers treat a discarded file like a corrupt one, so its outputs are recomputed. */
  private static final OverflowStore.StoredFile DISCARDED_FILE =
      new OverflowStore.StoredFile() {
        @Override
        public void readBytes(long offset, ByteBuffer target) throws IOException {
          throw new IOException("The shuffle file was deleted because the store's disk was full");
        }

        @Override
        public void deleteFile() {}
      };

  private final Map<FileByteStore, StageId> localFiles = new HashMap<>();
  private final AtomicLong uploadedBytes = new AtomicLong();
  private volatile @Nullable OverflowStore store;

  void setStore(OverflowStore overflowStore) {
    store = overflowStore;
  }

  synchronized void addFile(FileByteStore file, StageId stageId) {
    localFiles.put(file, stageId);
  }

  synchronized void removeFile(FileByteStore file) {
    localFiles.remove(file);
  }

  long getUploadedBytes() {
    return uploadedBytes.get();
  }

  /**
   * Removes one file from the disk and passes its size to {@code listener}. Returns false if no
   * file can be removed now.
   *
   * @param isDiskFull whether the file system is full, rather than the worker's limit reached
   * @param isCompetitor selects the stages whose files are removed first. If no upload can free
   *     space, only those are removed, and their content is lost
   */
  boolean offloadFile(boolean isDiskFull, Predicate<StageId> isCompetitor, LongConsumer listener) {
    OverflowStore target = store;
    if (target == null) {
      return false;
    }
    boolean discardsFile = isDiskFull && target.sharesDisk();
    Map.Entry<FileByteStore, StageId> victim = claimVictim(isCompetitor, !discardsFile);
    if (victim == null) {
      return false;
    }
    FileByteStore file = victim.getKey();
    try {
      if (file.replaceFile(discardsFile ? DISCARDED_FILE : target.uploadFile(file.getPath()))) {
        uploadedBytes.addAndGet(discardsFile ? 0 : file.getLength());
        listener.accept(file.getLength());
      }
      return true;
    } catch (WaybillException e) {
      synchronized (this) {
        if (!file.isDeleted()) {
          LOGGER.warn("Cannot move {} to the store: {}", file.getPath(), e.getMessage());
          localFiles.put(file, victim.getValue());
        }
      }
      return false;
    }
  }

  private synchronized Map.@Nullable Entry<FileByteStore, StageId> claimVictim(
      Predicate<StageId> isCompetitor, boolean allowsAnyStage) {
    record Candidate(FileByteStore file, StageId stageId, boolean isPreferred, long accessNanos) {}
    List<Candidate> candidates = new ArrayList<>();
    localFiles.forEach((file, stageId) ->
        candidates.add(
            new Candidate(file, stageId, isCompetitor.test(stageId), file.getAccessNanos())));
    candidates.sort(
        Comparator.comparing((Candidate candidate) -> !candidate.isPreferred())
            .thenComparingLong(Candidate::accessNanos));
    for (Candidate candidate : candidates) {
      if ((allowsAnyStage || candidate.isPreferred()) && candidate.file().trySeal()) {
        localFiles.remove(candidate.file());
        return Map.entry(candidate.file(), candidate.stageId());
      }
    }
    return null;
  }
}
