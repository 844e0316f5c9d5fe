package dev.waybill.storage.table;

import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.WeightedCache;
import dev.waybill.storage.table.TableLoader.LoadedTable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The latest snapshot of each table, bounded by size. Queries that wait for the same table share
 * one listing, provided that it started after they did. Thread-safe.
 */
final class SnapshotCache {
  private static final int LOCK_COUNT = 256;

  /** An allowance for the statistics and sample of a column. */
  private static final long BYTES_PER_FIELD = 16 << 10;

  private static final long BYTES_PER_FILE_COLUMN = 128;

  private record TableKey(String name, String uri) {}

  private record Entry(LoadedTable table, long listingSequence) {
    long estimateRetainedBytes() {
      long fieldBytes = BYTES_PER_FIELD + BYTES_PER_FILE_COLUMN * table.fileSchemas().size();
      return table.snapshot().files().getRetainedBytes()
          + fieldBytes * table.snapshot().getFields().size();
    }
  }

  private final AtomicLong sequence = new AtomicLong();
  private final Object[] locks = Stream.generate(Object::new).limit(LOCK_COUNT).toArray();
  private final WeightedCache<TableKey, Entry> entries =
      new WeightedCache<>(Runtime.getRuntime().maxMemory() / 5, Entry::estimateRetainedBytes);

  /** Returns a number that is less than that of every listing that starts later. */
  long nextSequence() {
    return sequence.incrementAndGet();
  }

  /** Returns a snapshot from a listing that started after {@code querySequence} was issued. */
  TableSnapshot getSnapshot(String name, ObjectStore store, long querySequence) {
    var key = new TableKey(name, store.getUri());
    synchronized (locks[Math.floorMod(key.hashCode(), LOCK_COUNT)]) {
      Entry entry = entries.get(key);
      if (entry == null || entry.listingSequence() < querySequence) {
        long listingSequence = nextSequence();
        entry =
            new Entry(
                TableLoader.loadTable(name, store, entry == null ? null : entry.table()),
                listingSequence);
        entries.put(key, entry);
      }
      return entry.table().snapshot();
    }
  }
}
