package dev.waybill.storage.writer;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.FieldPaths;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of a leaf column, whose name is its path in the schema, over one or more row
 * groups.
 *
 * @param minimum in Parquet's PLAIN encoding; null if all values are NULL or the bounds are unknown
 */
@SuppressWarnings("ArrayRecordComponent")
public record ColumnMetrics(
    String name,
    long sizeBytes,
    long valueCount,
    long nullCount,
    byte @Nullable [] minimum,
    byte @Nullable [] maximum) {

  /** Merges the statistics of {@code rowGroups}, which a {@link ParquetWriter} wrote. */
  static List<ColumnMetrics> mergeRowGroups(List<RowGroup> rowGroups) {
    Map<List<String>, ColumnMetrics> columns = new LinkedHashMap<>();
    rowGroups.stream()
        .flatMap(rowGroup -> rowGroup.getColumns().stream())
        .map(ColumnChunk::getMeta_data)
        .forEach(chunk ->
            columns.merge(
                chunk.getPath_in_schema(),
                describeChunk(chunk),
                (left, right) -> left.mergeWith(right, chunk.getType())));
    return List.copyOf(columns.values());
  }

  static ColumnMetrics readFrom(ByteReader input) {
    return new ColumnMetrics(
        input.readString(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        readOptionalBytes(input),
        readOptionalBytes(input));
  }

  void writeTo(ByteOutput output) {
    output.writeString(name);
    output.writeVarLong(sizeBytes);
    output.writeVarLong(valueCount);
    output.writeVarLong(nullCount);
    writeOptionalBytes(minimum, output);
    writeOptionalBytes(maximum, output);
  }

  static byte @Nullable [] readOptionalBytes(ByteReader input) {
    return input.readUnsignedByte() == 0 ? null : input.readSizedBytes();
  }

  static void writeOptionalBytes(byte @Nullable [] value, ByteOutput output) {
    output.writeByte(value == null ? 0 : 1);
    if (value != null) {
      output.writeSizedBytes(value);
    }
  }

  private static ColumnMetrics describeChunk(ColumnMetaData chunk) {
    Statistics statistics = chunk.getStatistics();
    boolean isFloatingPoint =
        statistics.isSetIs_min_value_exact()
            && (chunk.getType() == Type.FLOAT || chunk.getType() == Type.DOUBLE);
    return new ColumnMetrics(
        String.join(FieldPaths.SEPARATOR, chunk.getPath_in_schema()),
        chunk.getTotal_compressed_size(),
        chunk.getNum_values(),
        statistics.getNull_count(),
        isFloatingPoint
            ? restoreSign(statistics.getMin_value(), statistics.is_min_value_exact)
            : statistics.getMin_value(),
        isFloatingPoint
            ? restoreSign(statistics.getMax_value(), statistics.is_max_value_exact)
            : statistics.getMax_value());
  }

  /** Parquet prescribes the sign of a zero bound, but Spark returns a table's bounds as values. */
  private static byte @Nullable [] restoreSign(byte @Nullable [] bound, boolean isExact) {
    if (bound == null || isExact) {
      return bound;
    }
    byte[] negated = bound.clone();
    negated[negated.length - 1] ^= Byte.MIN_VALUE;
    return negated;
  }

  private ColumnMetrics mergeWith(ColumnMetrics other, Type physicalType) {
    List<byte[]> bounds =
        Stream.of(minimum, maximum, other.minimum, other.maximum)
            .filter(bound -> bound != null && hasKnownBounds() && other.hasKnownBounds())
            .sorted(getOrder(physicalType))
            .toList();
    return new ColumnMetrics(
        name,
        sizeBytes + other.sizeBytes,
        valueCount + other.valueCount,
        nullCount + other.nullCount,
        bounds.isEmpty() ? null : bounds.getFirst(),
        bounds.isEmpty() ? null : bounds.getLast());
  }

  private boolean hasKnownBounds() {
    return minimum != null || nullCount == valueCount;
  }

  private static Comparator<byte[]> getOrder(Type physicalType) {
    return switch (physicalType) {
      case BOOLEAN, BYTE_ARRAY -> Arrays::compareUnsigned;
      case INT32 -> Comparator.comparingInt(bytes -> LittleEndian.getInt(bytes, 0));
      case INT64 -> Comparator.comparingLong(bytes -> LittleEndian.getLong(bytes, 0));
      case FLOAT ->
          Comparator.comparingDouble(bytes -> Float.intBitsToFloat(LittleEndian.getInt(bytes, 0)));
      case DOUBLE ->
          Comparator.comparingDouble(
              bytes -> Double.longBitsToDouble(LittleEndian.getLong(bytes, 0)));
      case FIXED_LEN_BYTE_ARRAY, INT96 -> Comparator.comparing(bytes -> new BigInteger(bytes));
    };
  }
}
