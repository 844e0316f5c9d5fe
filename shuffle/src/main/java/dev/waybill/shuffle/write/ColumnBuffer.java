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
  final int capacity;
  private boolean @Nullable [] nulls;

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

  /** Copies the first {@code count} rows of {@code source} to the rows from {@code rowOffset}. */
  final void appendRows(Vector source, int count, int rowOffset) {
    appendValues(source, count, rowOffset);
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      if (nulls == null) {
        nulls = pool.acquireBooleans(capacity);
        Arrays.fill(nulls, 0, rowOffset, false);
      }
      System.arraycopy(sourceNulls, 0, nulls, rowOffset, count);
    } else if (nulls != null) {
      Arrays.fill(nulls, rowOffset, rowOffset + count, false);
    }
  }

  /**
   * Moves row {@code i} to {@code positions[i]}, unless {@code positions} is null, and returns all
   * rows. The next append starts a new run.
   */
  final Vector finishRun(int @Nullable [] positions, int rowCount) {
    if (nulls != null && NullVectors.areAllNull(nulls, rowCount)) {
      // Grouping sets and several DISTINCT aggregates produce such columns, whose order is
      // irrelevant.
      return finishValues(null, rowCount, nulls);
    }
    if (positions != null && nulls != null) {
      nulls = scatterBooleans(nulls, positions, rowCount);
    }
    return finishValues(positions, rowCount, nulls);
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
  }

  abstract void appendValues(Vector source, int count, int rowOffset);

  abstract Vector finishValues(
      int @Nullable [] positions, int rowCount, boolean @Nullable [] sortedNulls);

  final long[] scatterLongs(long[] source, int @Nullable [] positions, int rowCount) {
    if (positions == null) {
      return source;
    }
    long[] target = pool.acquireLongs(capacity);
    // Sequential stores load the target into the processor cache faster than scattered ones do.
    Arrays.fill(target, 0, rowCount, 0);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      target[positions[rowIndex]] = source[rowIndex];
    }
    pool.releaseArray(source);
    return target;
  }

  private boolean[] scatterBooleans(boolean[] source, int[] positions, int rowCount) {
    boolean[] target = pool.acquireBooleans(capacity);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      target[positions[rowIndex]] = source[rowIndex];
    }
    pool.releaseArray(source);
    return target;
  }

  private static final class LongColumnBuffer extends ColumnBuffer {
    private long[] values;

    LongColumnBuffer(ArrayPool pool, int capacity) {
      super(pool, capacity);
      values = pool.acquireLongs(capacity);
    }

    @Override
    void appendValues(Vector source, int count, int rowOffset) {
      System.arraycopy(((LongVector) source).values(), 0, values, rowOffset, count);
    }

    @Override
    Vector finishValues(
        int @Nullable [] positions, int rowCount, boolean @Nullable [] sortedNulls) {
      values = scatterLongs(values, positions, rowCount);
      return new LongVector(values, sortedNulls);
    }

    @Override
    void releaseArrays() {
      super.releaseArrays();
      pool.releaseArray(values);
    }
  }

  private static final class Int128ColumnBuffer extends ColumnBuffer {
    private long[] low;
    private long @Nullable [] high;

    Int128ColumnBuffer(ArrayPool pool, int capacity) {
      super(pool, capacity);
      low = pool.acquireLongs(capacity);
    }

    @Override
    void appendValues(Vector source, int count, int rowOffset) {
      var vector = (Int128Vector) source;
      System.arraycopy(vector.low(), 0, low, rowOffset, count);
      long[] sourceHigh = vector.high();
      if (sourceHigh != null) {
        if (high == null) {
          high = pool.acquireLongs(capacity);
          extendSigns(high, 0, rowOffset);
        }
        System.arraycopy(sourceHigh, 0, high, rowOffset, count);
      } else if (high != null) {
        extendSigns(high, rowOffset, rowOffset + count);
      }
    }

    @Override
    Vector finishValues(
        int @Nullable [] positions, int rowCount, boolean @Nullable [] sortedNulls) {
      low = scatterLongs(low, positions, rowCount);
      if (high != null) {
        high = scatterLongs(high, positions, rowCount);
      }
      return new Int128Vector(high, low, sortedNulls);
    }

    @Override
    void releaseArrays() {
      super.releaseArrays();
      pool.releaseArray(low);
      pool.releaseArray(high);
    }

    private void extendSigns(long[] highWords, int start, int end) {
      for (int rowIndex = start; rowIndex < end; rowIndex++) {
        highWords[rowIndex] = low[rowIndex] >> 63;
      }
    }
  }
}
