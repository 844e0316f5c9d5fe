package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.common.math.Hashes;
import dev.waybill.coordinator.planning.TaskLayout;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Gives each cache the id by which table files are placed on it. That is its own id, unless it has
 * replaced another cache: then it has that one's, so a replacement moves no file of a third worker.
 * The ids are not logged, because other ones cost only downloads.
 */
final class PlacementIds {
  private final Map<Long, Long> placementIdsByCacheId = new HashMap<>();

  /** The placement ids of the caches that have left, by cache id, the latest last. */
  private final SequencedMap<Long, Long> vacantIds = new LinkedHashMap<>();

  /** Updates {@link WorkerState#placementId} of all registered {@code workers}. */
  void assignIds(Collection<WorkerState> workers) {
    Map<Long, Long> previousIds = new HashMap<>(placementIdsByCacheId);
    placementIdsByCacheId.clear();
    for (WorkerState worker : workers) {
      long cacheId = worker.getCacheId();
      if (isCandidate(worker) && !placementIdsByCacheId.containsKey(cacheId)) {
        Long placementId =
            previousIds.containsKey(cacheId)
                ? previousIds.remove(cacheId)
                : vacantIds.remove(cacheId);
        if (placementId != null) {
          placementIdsByCacheId.put(cacheId, placementId);
        }
      }
    }
    vacantIds.putAll(previousIds);
    for (WorkerState worker : workers) {
      if (isCandidate(worker) && !placementIdsByCacheId.containsKey(worker.getCacheId())) {
        placementIdsByCacheId.put(worker.getCacheId(), chooseId(worker));
      }
      worker.placementId =
          placementIdsByCacheId.getOrDefault(worker.getCacheId(), worker.getCacheId());
    }
  }

  private long chooseId(WorkerState worker) {
    if (!vacantIds.isEmpty()) {
      return vacantIds.pollLastEntry().getValue();
    }
    // A cache may return after its replacement has taken its id.
    long placementId = worker.getCacheId();
    while (placementIdsByCacheId.containsValue(placementId)) {
      placementId = Hashes.hashLong(placementId) >>> 1 | 1;
    }
    return placementId;
  }

  private static boolean isCandidate(WorkerState worker) {
    return worker.getCacheId() != TaskLayout.NO_CACHE_ID && !worker.getHeartbeat().getIsDraining();
  }
}
