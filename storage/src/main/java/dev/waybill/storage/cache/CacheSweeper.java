package dev.waybill.storage.cache;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Bounds the time for which a cache retains the values of deleted or rewritten files. */
public final class CacheSweeper {
  private static final Duration MAX_ENTRY_AGE = Duration.ofDays(14);

  private CacheSweeper() {}

  /**
   * Removes the expired entries, and those whose {@link CacheKey#sourceUri} is among the ones that
   * {@code outdatedSourceFinder} selects.
   */
  public static void sweepEntries(
      ContentCache cache, UnaryOperator<Set<String>> outdatedSourceFinder, Instant now) {
    Map<String, List<CacheKey>> keysBySource = new HashMap<>();
    cache
        .copyEntrySizes()
        .forEach((key, fileSize) -> {
          try (var entry = new EntryReader(cache, key, cache.getEntryPath(key), fileSize)) {
            if (Files.getLastModifiedTime(cache.getEntryPath(key))
                .toInstant()
                .plus(MAX_ENTRY_AGE)
                .isBefore(now)) {
              cache.removeEntry(key);
            } else {
              keysBySource.computeIfAbsent(entry.readSourceUri(), _ -> new ArrayList<>()).add(key);
            }
          } catch (ClosedByInterruptException _) {
            // The worker is stopping, and the entry is intact.
          } catch (IOException e) {
            cache.discardEntry(key, e);
          }
        });
    keysBySource.remove("");
    keysBySource.keySet().retainAll(outdatedSourceFinder.apply(keysBySource.keySet()));
    keysBySource.values().forEach(keys -> keys.forEach(cache::removeEntry));
  }
}
