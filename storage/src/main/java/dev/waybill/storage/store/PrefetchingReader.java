package dev.waybill.storage.store;

import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the announced ranges of one object through a {@link ReadAhead}, and others directly. */
final class PrefetchingReader implements ObjectReader {
  private final ObjectReader source;
  private final ReadAhead readAhead;
  private final @Nullable ContentCache cache;
  private final Optional<String> contentId;
  private final NavigableMap<Long, Segment> segmentsByStart = new TreeMap<>();

  PrefetchingReader(ObjectReader source, ReadAhead readAhead, @Nullable ContentCache cache) {
    this.source = source;
    this.readAhead = readAhead;
    this.cache = cache;
    contentId = source.findContentId();
  }

  @Override
  public Optional<String> findContentId() {
    return contentId;
  }

  @Override
  public void prefetchRanges(List<ByteRange> ranges) {
    List<Segment> added = new ArrayList<>();
    for (ByteRange range : ranges) {
      CacheKey substituteKey = range.bypassesCache() ? null : range.substituteKey();
      if (cache != null && substituteKey != null && cache.containsEntry(substituteKey)) {
        continue;
      }
      for (Segment segment : divideRange(range)) {
        if (segmentsByStart.putIfAbsent(segment.start, segment) == null) {
          added.add(segment);
          if (cache != null && segment.key != null) {
            // The reader of the substitute counts its bytes.
            cache.recordAccess(segment.key, substituteKey == null ? segment.length : 0, "");
          }
        }
      }
    }
    added.sort(
        Comparator.comparingDouble((Segment segment) -> segment.rangeFraction)
            .thenComparingLong(segment -> segment.start));
    readAhead.enqueueSegments(added);
  }

  @Override
  public void releaseRange(ByteRange range) {
    releaseSegments(
        segmentsByStart.subMap(range.offset(), range.offset() + range.length()).values());
  }

  @Override
  public void evictRange(ByteRange range) {
    for (Segment segment : divideRange(range)) {
      if (cache != null && segment.key != null) {
        cache.removeEntry(segment.key);
      }
    }
  }

  @Override
  public void readFully(long position, byte[] target, int targetOffset, int length) {
    for (int readBytes = 0; readBytes < length; ) {
      readBytes +=
          readPrefix(position + readBytes, target, targetOffset + readBytes, length - readBytes);
    }
  }

  @Override
  public void close() {
    releaseSegments(segmentsByStart.values());
  }

  private int readPrefix(long position, byte[] target, int targetOffset, int length) {
    Map.Entry<Long, Segment> entry = segmentsByStart.floorEntry(position);
    if (entry == null || position >= entry.getValue().getEnd()) {
      readAhead.readDirectly(source, position, target, targetOffset, length);
      return length;
    }
    Segment segment = entry.getValue();
    // Earlier segments of the range have unread bytes if the caller skipped pages.
    while (segment.predecessorInRange != null) {
      readAhead.releaseSegments(List.of(segment.predecessorInRange));
      segment.predecessorInRange = segment.predecessorInRange.predecessorInRange;
    }
    int count = (int) Math.min(length, segment.getEnd() - position);
    readAhead.readSegment(segment, position, target, targetOffset, count);
    segment.unreadBytes -= count;
    if (segment.unreadBytes <= 0) {
      readAhead.releaseSegments(List.of(segment));
    }
    return count;
  }

  private void releaseSegments(Collection<Segment> segments) {
    if (!segments.isEmpty()) {
      readAhead.releaseSegments(segments);
      segments.clear();
    }
  }

  private List<Segment> divideRange(ByteRange range) {
    List<Segment> segments = new ArrayList<>();
    for (long offset = 0; offset < range.length(); offset += Segment.MAX_BYTES) {
      long start = range.offset() + offset;
      int length = (int) Math.min(Segment.MAX_BYTES, range.length() - offset);
      CacheKey key =
          cache == null || contentId.isEmpty() || range.bypassesCache()
              ? null
              : CacheKey.of("range", contentId.get(), start + "+" + length)
                  .withSourceUri(CacheSources.describeFile(source.getUri(), contentId.get()));
      var segment = new Segment(source, start, length, key);
      segment.rangeFraction = (double) offset / (double) range.length();
      segment.predecessorInRange = segments.isEmpty() ? null : segments.getLast();
      segment.substituteKey = range.substituteKey();
      segments.add(segment);
    }
    return segments;
  }
}
