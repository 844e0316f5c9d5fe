package dev.waybill.sql.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** List operations that plan rewrites use throughout. Every result is immutable. */
public final class Lists {
  private Lists() {}

  public static <T, R> List<R> map(
      Collection<T> elements, Function<? super T, ? extends R> mapper) {
    List<R> mapped = new ArrayList<>(elements.size());
    for (T element : elements) {
      mapped.add(mapper.apply(element));
    }
    return List.copyOf(mapped);
  }

  public static <T> List<T> filter(Collection<T> elements, Predicate<? super T> predicate) {
    List<T> selected = new ArrayList<>(elements);
    selected.removeIf(predicate.negate());
    return List.copyOf(selected);
  }

  /** Returns the distinct elements of {@code first}, then those of {@code second}. */
  public static <T> List<T> union(Collection<? extends T> first, Collection<? extends T> second) {
    Set<T> elements = new LinkedHashSet<>(first);
    elements.addAll(second);
    return List.copyOf(elements);
  }

  /** Maps each element of {@code keys} to the element of {@code values} at the same index. */
  public static <K, V> Map<K, V> zipToMap(List<? extends K> keys, List<? extends V> values) {
    Map<K, V> valuesByKey = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      valuesByKey.put(keys.get(index), values.get(index));
    }
    return Collections.unmodifiableMap(valuesByKey);
  }
}
