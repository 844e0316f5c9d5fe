package dev.waybill.shuffle.page;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the large primitive arrays of writers and readers across tasks. Array contents are
 * unspecified. An array that is never released is simply garbage collected. Thread-safe.
 */
public final class ArrayPool {
  /** Lengths are this much below a power of two, so that arrays with headers fill heap regions. */
  private static final int LENGTH_DEFICIT = 64;

  private static final int MIN_POOLED_LENGTH = 2048;
  private static final int MAX_ARRAY_COUNT = 256;

  /**
   * An idle array, which is reusable until it is collected. It is softly reachable, because a task
   * that does not use this pool may need the memory, and beyond the limit only weakly.
   */
  private static final class Entry extends WeakReference<Object> {
    final Class<?> arrayClass;
    final int length;
    final long byteCount;
    final SoftReference<Object> retention;

    Entry(Object array, int length) {
      super(array);
      this.length = length;
      arrayClass = array.getClass();
      byteCount =
          (long) length
              * (array instanceof long[] ? Long.BYTES : array instanceof int[] ? Integer.BYTES : 1);
      retention = new SoftReference<>(array);
    }
  }

  private final long limitBytes;
  private final Deque<Entry> idleArrays = new ArrayDeque<>();
  private final Deque<Entry> evictedArrays = new ArrayDeque<>();
  private long idleBytes;

  /** Creates a pool that retains at most {@code limitBytes} of idle arrays. */
  public ArrayPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns the largest array length of the pool that is less than {@code length}. */
  public static int roundLengthDown(int length) {
    return Integer.highestOneBit(length) - LENGTH_DEFICIT;
  }

  public long[] acquireLongs(int minLength) {
    return acquireArray(long[].class, minLength);
  }

  public int[] acquireInts(int minLength) {
    return acquireArray(int[].class, minLength);
  }

  public byte[] acquireBytes(int minLength) {
    return acquireArray(byte[].class, minLength);
  }

  public boolean[] acquireBooleans(int minLength) {
    return acquireArray(boolean[].class, minLength);
  }

  /** Releases {@code array}, and returns a longer one with its first {@code count} elements. */
  @SuppressWarnings("unchecked") // The class of a T is that of an array of T's kind.
  public <T> T growArray(T array, int count, int minLength) {
    T grown = acquireArray((Class<T>) array.getClass(), minLength);
    System.arraycopy(array, 0, grown, 0, count);
    releaseArray(array);
    return grown;
  }

  /** Takes ownership of {@code array}, and evicts the least recently released arrays if full. */
  public void releaseArray(@Nullable Object array) {
    int length = array == null ? 0 : Array.getLength(array);
    if (array == null || length < MIN_POOLED_LENGTH) {
      return;
    }
    var entry = new Entry(array, length);
    synchronized (this) {
      idleArrays.addFirst(entry);
      idleBytes += entry.byteCount;
      while (idleBytes > limitBytes || idleArrays.size() > MAX_ARRAY_COUNT) {
        Entry oldest = idleArrays.removeLast();
        oldest.retention.clear();
        idleBytes -= oldest.byteCount;
        evictedArrays.addFirst(oldest);
        if (evictedArrays.size() > MAX_ARRAY_COUNT) {
          evictedArrays.removeLast();
        }
      }
    }
  }

  private <T> T acquireArray(Class<T> arrayClass, int minLength) {
    long roundedLength = 2 * Long.highestOneBit(minLength + LENGTH_DEFICIT - 1L) - LENGTH_DEFICIT;
    int length = roundedLength > Math.min(limitBytes, 1 << 30) ? minLength : (int) roundedLength;
    Object array = length < MIN_POOLED_LENGTH ? null : removeIdleArray(arrayClass, length);
    return arrayClass.cast(
        array != null ? array : Array.newInstance(arrayClass.getComponentType(), length));
  }

  private synchronized @Nullable Object removeIdleArray(Class<?> arrayClass, int length) {
    Entry entry = removeEntry(idleArrays, arrayClass, length);
    if (entry != null) {
      idleBytes -= entry.byteCount;
      return entry.retention.get();
    }
    entry = removeEntry(evictedArrays, arrayClass, length);
    return entry == null ? null : entry.get();
  }

  private static @Nullable Entry removeEntry(
      Deque<Entry> entries, Class<?> arrayClass, int length) {
    for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.length == length && entry.arrayClass == arrayClass && !entry.refersTo(null)) {
        iterator.remove();
        return entry;
      }
    }
    return null;
  }
}
