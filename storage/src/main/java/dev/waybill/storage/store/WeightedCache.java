package dev.waybill.storage.store;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A map that evicts the least recently used entries above a total weight. Thread-safe. */
public final class WeightedCache<K, V> {
  private final Map<K, V> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long maxWeight;
  private final ToLongFunction<V> weigher;
  private long weight;

  /** Creates a cache. {@code weigher} must always return the same weight for a value. */
  public WeightedCache(long maxWeight, ToLongFunction<V> weigher) {
    this.maxWeight = maxWeight;
    this.weigher = weigher;
  }

  public synchronized @Nullable V get(K key) {
    return entries.get(key);
  }

  public synchronized void clear() {
    entries.clear();
    weight = 0;
  }

  public synchronized void removeKeys(Predicate<K> filter) {
    for (var iterator = entries.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<K, V> entry = iterator.next();
      if (filter.test(entry.getKey())) {
        weight -= weigher.applyAsLong(entry.getValue());
        iterator.remove();
      }
    }
  }

  public synchronized void put(K key, V value) {
    V replaced = entries.put(key, value);
    weight += weigher.applyAsLong(value) - (replaced == null ? 0 : weigher.applyAsLong(replaced));
    Iterator<V> eldestFirst = entries.values().iterator();
    while (weight > maxWeight) {
      weight -= weigher.applyAsLong(eldestFirst.next());
      eldestFirst.remove();
    }
  }
}
