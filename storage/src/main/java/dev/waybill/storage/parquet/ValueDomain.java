package dev.waybill.storage.parquet;

import dev.waybill.common.type.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** What the statistics of a file prove about a column, as far as it affects the table's type. */
public enum ValueDomain {
  /** The column has the null type, which says nothing about its type in other files. */
  NULL_TYPE,
  /** The file has no rows, or the column is NULL in all of them. */
  ONLY_NULLS,
  ORDINARY,
  /** Dates or timestamps without statistics. */
  UNKNOWN_TIME_RANGE,
  /** A date or timestamp lies outside the years 1677 to 2262. */
  BEYOND_NANOSECOND_RANGE,
  /** A TIMESTAMP_NS value is not a whole number of microseconds. */
  FRACTIONAL_MICROSECONDS,
  /** INT96 values that no footer entry declares as instants. Their range is unknown. */
  UNDECLARED_INT96;

  /** Returns the last constant that applies to a chunk of the column. */
  static ValueDomain resolve(TypeMapping mapping, int leafIndex, List<RowGroup> rowGroups) {
    if (mapping.layout() == ValueLayout.ALWAYS_NULL) {
      return NULL_TYPE;
    }
    ValueDomain domain = ONLY_NULLS;
    for (RowGroup rowGroup : rowGroups) {
      if (rowGroup.getNum_rows() > 0) {
        ColumnMetaData chunk = rowGroup.getColumns().get(leafIndex).getMeta_data();
        Statistics statistics =
            chunk == null || !chunk.isSetStatistics() ? new Statistics() : chunk.getStatistics();
        if (chunk == null || !hasOnlyNulls(statistics, chunk.getNum_values())) {
          domain =
              domain
                  .combineWith(classifyBound(mapping, statistics.min_value))
                  .combineWith(classifyBound(mapping, statistics.max_value));
        }
      }
    }
    return domain;
  }

  /** Returns whether {@code statistics} state that all {@code rowCount} rows are NULL. */
  public static boolean hasOnlyNulls(Statistics statistics, long rowCount) {
    return statistics.getNull_count() == rowCount
        && !statistics.isSetMin()
        && !statistics.isSetMin_value();
  }

  private ValueDomain combineWith(ValueDomain other) {
    return compareTo(other) >= 0 ? this : other;
  }

  private static ValueDomain classifyBound(TypeMapping mapping, @Nullable ByteBuffer bound) {
    Type type = mapping.type();
    boolean hasNanoseconds = type.equals(Type.TIMESTAMP_NS);
    boolean isDate = type.equals(Type.DATE);
    if (!hasNanoseconds && !isDate && !type.equals(Type.TIMESTAMP)) {
      return ORDINARY;
    }
    if (mapping.layout() == ValueLayout.INT96_TIMESTAMP) {
      return UNDECLARED_INT96;
    }
    if (bound == null || (bound.remaining() != Long.BYTES && bound.remaining() != Integer.BYTES)) {
      return hasNanoseconds ? ORDINARY : UNKNOWN_TIME_RANGE;
    }
    ByteBuffer bytes = bound.slice().order(ByteOrder.LITTLE_ENDIAN);
    long value = bytes.remaining() == Long.BYTES ? bytes.getLong() : bytes.getInt();
    if (hasNanoseconds) {
      return value % 1000 == 0 ? ORDINARY : FRACTIONAL_MICROSECONDS;
    }
    TimeUnit timestampUnit =
        mapping.layout() == ValueLayout.MILLISECONDS
            ? TimeUnit.MILLISECONDS
            : TimeUnit.MICROSECONDS;
    long saturatedNanos = (isDate ? TimeUnit.DAYS : timestampUnit).toNanos(value);
    return saturatedNanos == Long.MAX_VALUE || saturatedNanos == Long.MIN_VALUE
        ? BEYOND_NANOSECOND_RANGE
        : ORDINARY;
  }
}
