package dev.waybill.shuffle.write;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.ArrayPool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Accumulates one column of a run in pooled arrays, and reorders it by partition. */
abstract class ColumnBuffer {
  final ArrayPool pool;
  int capacity;
  private boolean @Nullable [] nulls;
  private boolean[] sortedNulls = {};
  private boolean hasOnlyNulls;

  ColumnBuffer(ArrayPool pool, int capacity) {
    this.pool = pool;
    this.capacity = capacity;
  }

  static ColumnBuffer create(Type type, ArrayPool pool, int capacity) {
    return switch (type.getPhysicalType()) {
      case LONG -> new LongColumnBuffer(pool, capacity);
      case INT128 -> new Int128ColumnBuffer(pool, capacity);
      case BYTES -> new StringColumnBuffer(pool, capacity);
    };
  }

  /** Returns the most bytes that a row of {@code type} occupies, without its string bytes. */
  static int getFixedRowBytes(Type type) {
    return 1 + (type.getPhysicalType() == PhysicalType.LONG ? Long.BYTES : 2 * Long.BYTES);
  }

  /** Keeps the first {@code rowCount} rows. */
  void growCapacity(int rowCount, int newCapacity) {
    capacity = newCapacity;
    if (nulls != null) {
      nulls = pool.growArray(nulls, rowCount, capacity);
    }
  }

  /** Copies the first {@code count} rows of {@code source} to the rows from {@code rowOffset}. */
  final void appendRows(Vector source, int count, int rowOffset, BatchClusters clusters) {
    appendValues(source, count, rowOffset, clusters);
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      if (nulls == null) {
        nulls = pool.acquireBooleans(capacity);
        Arrays.fill(nulls, 0, rowOffset, false);
      }
      clusters.copyFlags(sourceNulls, nulls);
    } else if (nulls != null) {
      Arrays.fill(nulls, rowOffset, rowOffset + count, false);
    }
  }

  /** Precedes the ranges of a run of {@code rowCount} rows. The next append starts a new run. */
  final void finishRun(int rowCount) {
    hasOnlyNulls = nulls != null && NullVectors.areAllNull(nulls, rowCount);
  }

  /** Returns the rows of {@code range}, valid until the next call or append. */
  final Vector sortRange(SortedRange range) {
    if (hasOnlyNulls) {
      // Grouping sets and several DISTINCT aggregates produce such columns, whose order is
      // irrelevant.
      return sortValues(
          new SortedRange(
              new int[0],
              range.positions(),
              0,
              range.rowCount(),
              /* isWholeRun= */ true,
              /* isInOrder= */ true),
          nulls);
    } else if (nulls == null || range.isInOrder()) {
      return sortValues(range, nulls);
    }
    if (sortedNulls.length < range.rowCount()) {
      pool.releaseArray(sortedNulls);
      sortedNulls = pool.acquireBooleans(range.rowCount());
    }
    range.scatterFlags(nulls, sortedNulls);
    return sortValues(range, sortedNulls);
  }

  final boolean @Nullable [] getNulls() {
    return nulls;
  }

  /** Returns the size of the variable-length values of the current run. */
  long getStringBytes() {
    return 0;
  }

  void releaseArrays() {
    pool.releaseArray(nulls);
    pool.releaseArray(sortedNulls);
  }

  abstract void appendValues(Vector source, int count, int rowOffset, BatchClusters clusters);

  abstract Vector sortValues(SortedRange range, boolean @Nullable [] rangeNulls);

  private static final class LongColumnBuffer extends ColumnBuffer {
    private final WordBuffer values;

    LongColumnBuffer(ArrayPool pool, int capacity) {
      super(pool, capacity);
      values = new WordBuffer(pool, capacity);
    }

    @Override
    void growCapacity(int rowCount, int newCapacity) {
      super.growCapacity(rowCount, newCapacity);
      values.growCapacity(rowCount, newCapacity);
    }

    @Override
    void appendValues(Vector source, int count, int rowOffset, BatchClusters clusters) {
      clusters.copyLongs(((LongVector) source).values(), values.getWords());
    }

    @Override
    Vector sortValues(SortedRange range, boolean @Nullable [] rangeNulls) {
      return new LongVector(values.sortRange(range), rangeNulls);
    }

    @Override
    void releaseArrays() {
      super.releaseArrays();
      values.releaseArrays();
    }
  }

  private static final class Int128ColumnBuffer extends ColumnBuffer {
    private final WordBuffer low;
    private @Nullable WordBuffer high;

    Int128ColumnBuffer(ArrayPool pool, int capacity) {
      super(pool, capacity);
      low = new WordBuffer(pool, capacity);
    }

    @Override
    void growCapacity(int rowCount, int newCapacity) {
      super.growCapacity(rowCount, newCapacity);
      low.growCapacity(rowCount, newCapacity);
      if (high != null) {
        high.growCapacity(rowCount, newCapacity);
      }
    }

    @Override
    void appendValues(Vector source, int count, int rowOffset, BatchClusters clusters) {
      var vector = (Int128Vector) source;
      clusters.copyLongs(vector.low(), low.getWords());
      long[] sourceHigh = vector.high();
      if (sourceHigh != null) {
        if (high == null) {
          high = new WordBuffer(pool, capacity);
          extendSigns(high.getWords(), 0, rowOffset);
        }
        clusters.copyLongs(sourceHigh, high.getWords());
      } else if (high != null) {
        extendSigns(high.getWords(), rowOffset, rowOffset + count);
      }
    }

    @Override
    Vector sortValues(SortedRange range, boolean @Nullable [] rangeNulls) {
      return new Int128Vector(
          high == null ? null : high.sortRange(range), low.sortRange(range), rangeNulls);
    }

    @Override
    void releaseArrays() {
      super.releaseArrays();
      low.releaseArrays();
      if (high != null) {
        high.releaseArrays();
      }
    }

    private void extendSigns(long[] highWords, int start, int end) {
      long[] lowWords = low.getWords();
      for (int rowIndex = start; rowIndex < end; rowIndex++) {
        highWords[rowIndex] = lowWords[rowIndex] >> 63;
      }
    }
  }
}
