package dev.waybill.execution.filter;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Buffers the keys of a runtime filter, then chooses its representation by their count and range.
 */
public final class KeyFilterBuilder {
  /** Gives about 0.5% of false positives. */
  private static final int BLOOM_BITS_PER_KEY = 16;

  private static final int BITMAP_BITS_PER_KEY = 32;

  /** A bitmap that stays in the processor cache may be much sparser. */
  private static final long CACHED_BITMAP_BITS = 1 << 25;

  private static final int CACHED_BITMAP_BITS_PER_KEY = 1024;
  private static final int MAX_WORD_COUNT = 1 << 24;

  private final Type type;
  private final KeyWords keyWords;
  private final MemoryReservation reservation;
  private final List<long[]> chunks = new ArrayList<>();
  private boolean hasAllKeys = true;
  private long keyCount;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  private KeyFilterBuilder(Type type, MemoryReservation reservation) {
    this.type = type;
    this.keyWords = new KeyWords(type);
    this.reservation = reservation;
  }

  /** Builds the filter of the one-column batches that {@code producer} pushes. */
  public static KeyFilter buildFilter(Type type, MemoryPool pool, Consumer<BatchSink> producer) {
    try (MemoryReservation bufferReservation = pool.createReservation()) {
      var builder = new KeyFilterBuilder(type, bufferReservation);
      producer.accept(builder::addKeys);
      return builder.createFilter(pool.getWorkerPool().createReservation());
    }
  }

  private void addKeys(Batch batch) {
    long[] words = keyWords.computeWords(batch);
    boolean[] nulls = batch.getColumn(0).nulls();
    long[] chunk = new long[batch.rowCount()];
    int count = 0;
    for (int row = 0; row < chunk.length; row++) {
      if (nulls == null || !nulls[row]) {
        chunk[count++] = words[row];
        minimum = Math.min(minimum, words[row]);
        maximum = Math.max(maximum, words[row]);
      }
    }
    keyCount += count;
    hasAllKeys = hasAllKeys && reservation.tryResize(keyCount * Long.BYTES);
    if (hasAllKeys) {
      chunks.add(count == chunk.length ? chunk : Arrays.copyOf(chunk, count));
    } else {
      chunks.clear();
      reservation.close();
    }
  }

  private KeyFilter createFilter(MemoryReservation filterReservation) {
    long maxBitmapBits =
        Math.clamp(
            CACHED_BITMAP_BITS,
            keyCount * BITMAP_BITS_PER_KEY,
            keyCount * CACHED_BITMAP_BITS_PER_KEY);
    boolean isDense = Long.compareUnsigned(maximum - minimum, maxBitmapBits) < 0;
    long bitCount = isDense ? maximum - minimum + 1 : keyCount * BLOOM_BITS_PER_KEY;
    long wordCount = bitCount / Long.SIZE + 1;
    KeySet keys = null;
    if (hasAllKeys
        && wordCount <= MAX_WORD_COUNT
        && filterReservation.tryResize(wordCount * Long.BYTES)) {
      keys = isDense ? createBitmap((int) wordCount) : createBloomFilter((int) wordCount);
    }
    return new KeyFilter(type, minimum, maximum, keys, filterReservation);
  }

  private KeySet createBitmap(int wordCount) {
    var bitmap = new KeySet.Bitmap(minimum, wordCount);
    chunks.forEach(bitmap::addValues);
    return keyCount > maximum - minimum ? bitmap.simplifyToRange(maximum) : bitmap;
  }

  private KeySet createBloomFilter(int wordCount) {
    var bloom = new KeySet.Bloom(wordCount);
    chunks.forEach(bloom::addValues);
    return bloom;
  }
}
