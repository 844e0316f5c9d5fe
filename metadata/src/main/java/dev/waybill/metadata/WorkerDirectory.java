package dev.waybill.metadata;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The live worker incarnations, with a bounded log of removals. Not thread-safe. */
public final class WorkerDirectory {
  static final int REMOVAL_LOG_CAPACITY = 1024;

  private record Removal(long version, int workerId) {}

  private final Map<Integer, WorkerEntry> entries = new LinkedHashMap<>();
  private final Deque<Removal> removals = new ArrayDeque<>();
  private long version;
  private long oldestDeltaBaseVersion;
  private int lastWorkerId;

  public WorkerDirectory() {}

  /** Restores a directory from a snapshot, which has no removal log. */
  public WorkerDirectory(long version, int lastWorkerId, List<WorkerEntry> liveEntries) {
    this.version = version;
    this.oldestDeltaBaseVersion = version;
    this.lastWorkerId = lastWorkerId;
    liveEntries.forEach(entry -> entries.put(entry.workerId(), entry));
  }

  /** Adds {@code entry}, whose id must exceed every id assigned before. */
  public void addWorker(WorkerEntry entry) {
    if (entry.workerId() <= lastWorkerId) {
      throw new IllegalArgumentException(
          "workerId %d does not exceed the last assigned id %d"
              .formatted(entry.workerId(), lastWorkerId));
    }
    lastWorkerId = entry.workerId();
    entries.put(entry.workerId(), entry);
    version++;
  }

  /** Removes {@code workerId} permanently. Does nothing if it is absent. */
  public void removeWorker(int workerId) {
    if (entries.remove(workerId) == null) {
      return;
    }
    removals.addLast(new Removal(++version, workerId));
    if (removals.size() > REMOVAL_LOG_CAPACITY) {
      oldestDeltaBaseVersion = removals.removeFirst().version();
    }
  }

  /** Returns the removals after {@code baseVersion}, or a snapshot if the log is too short. */
  public DirectoryUpdate createUpdate(long baseVersion) {
    if (baseVersion < oldestDeltaBaseVersion) {
      return new DirectoryUpdate(version, true, List.copyOf(entries.keySet()));
    }
    List<Integer> removedIds = new ArrayList<>();
    for (Removal removal : removals.reversed()) {
      if (removal.version() <= baseVersion) {
        break;
      }
      removedIds.add(removal.workerId());
    }
    return new DirectoryUpdate(version, false, removedIds);
  }

  public Collection<WorkerEntry> getEntries() {
    return Collections.unmodifiableCollection(entries.values());
  }

  public long getVersion() {
    return version;
  }

  public int getLastWorkerId() {
    return lastWorkerId;
  }
}
