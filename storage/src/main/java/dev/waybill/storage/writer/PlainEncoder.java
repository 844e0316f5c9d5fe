package dev.waybill.storage.writer;

import dev.waybill.common.io.BigEndian;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.math.Int128;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one column chunk as PLAIN and tracks their bounds. */
sealed interface PlainEncoder {
  static PlainEncoder create(Type type, SchemaElement element) {
    return switch (element.getType()) {
      case BOOLEAN -> new IntegerEncoder(1);
      case INT32 -> new IntegerEncoder(Integer.BYTES);
      case INT64 -> new IntegerEncoder(Long.BYTES);
      case FLOAT -> new FloatingPointEncoder(Float.BYTES);
      case DOUBLE -> new FloatingPointEncoder(Double.BYTES);
      case BYTE_ARRAY -> new StringEncoder();
      case FIXED_LEN_BYTE_ARRAY, INT96 ->
          type.isDecimal() ? new WideDecimalEncoder() : new IntervalEncoder();
    };
  }

  /** Returns the bytes per value, or 0 for length-prefixed values. A Boolean takes one byte. */
  int getValueWidth();

  /** Appends the rows {@code rows[0, count)} of {@code vector}, none of which is NULL. */
  void encodeValues(Vector vector, int[] rows, int count, ByteOutput output);

  /**
   * Receives the body of each PLAIN page and of the dictionary page. An encoder whose comparisons
   * are costly takes its bounds from these, and so compares a dictionary's entries only once.
   */
  default void addStoredValues(ByteOutput values) {}

  /** Sets the minimum and maximum of the encoded values, of which there is at least one. */
  void setBounds(Statistics statistics);

  private static byte[] toLittleEndian(long bits, int width) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.putLong(bytes, 0, bits);
    return Arrays.copyOf(bytes, width);
  }

  /** Booleans, integers, decimals of up to 18 digits, dates and times. */
  final class IntegerEncoder implements PlainEncoder {
    private final int width;
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    IntegerEncoder(int width) {
      this.width = width;
    }

    @Override
    public int getValueWidth() {
      return width;
    }

    @Override
    public void encodeValues(Vector vector, int[] rows, int count, ByteOutput output) {
      long[] values = ((LongVector) vector).values();
      byte[] target = output.reserveBytes(count * width + Long.BYTES);
      int offset = output.getSize();
      for (int index = 0; index < count; index++, offset += width) {
        long value = values[rows[index]];
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
        LittleEndian.putLong(target, offset, value);
      }
      output.setSize(offset);
    }

    @Override
    public void setBounds(Statistics statistics) {
      statistics
          .setMin_value(toLittleEndian(minimum, width))
          .setMax_value(toLittleEndian(maximum, width));
    }
  }

  /** A chunk with a NaN has no bounds, because readers disagree about their meaning. */
  final class FloatingPointEncoder implements PlainEncoder {
    private final int width;
    private double minimum = Double.POSITIVE_INFINITY;
    private double maximum = Double.NEGATIVE_INFINITY;

    FloatingPointEncoder(int width) {
      this.width = width;
    }

    @Override
    public int getValueWidth() {
      return width;
    }

    @Override
    public void encodeValues(Vector vector, int[] rows, int count, ByteOutput output) {
      byte[] target = output.reserveBytes(count * width + Long.BYTES);
      int offset = output.getSize();
      for (int index = 0; index < count; index++, offset += width) {
        double value = ((LongVector) vector).getDouble(rows[index]);
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
        LittleEndian.putLong(target, offset, toBits(value));
      }
      output.setSize(offset);
    }

    @Override
    public void setBounds(Statistics statistics) {
      if (!Double.isNaN(minimum)) {
        statistics.setMin_value(toLittleEndian(toBits(minimum == 0 ? -0.0 : minimum), width));
        statistics.setMax_value(toLittleEndian(toBits(maximum == 0 ? 0.0 : maximum), width));
        statistics.setIs_min_value_exact(Double.compare(minimum, 0.0) != 0);
        statistics.setIs_max_value_exact(Double.compare(maximum, -0.0) != 0);
      }
    }

    private long toBits(double value) {
      return width == Float.BYTES
          ? Float.floatToRawIntBits((float) value)
          : Double.doubleToRawLongBits(value);
    }
  }

  /** Decimals of more than 18 digits, as 16 big-endian bytes. */
  final class WideDecimalEncoder implements PlainEncoder {
    private long minimumHigh = Long.MAX_VALUE;
    private long minimumLow = -1;
    private long maximumHigh = Long.MIN_VALUE;
    private long maximumLow;

    @Override
    public int getValueWidth() {
      return 2 * Long.BYTES;
    }

    @Override
    public void encodeValues(Vector vector, int[] rows, int count, ByteOutput output) {
      var values = (Int128Vector) vector;
      for (int index = 0; index < count; index++) {
        long high = values.getHigh(rows[index]);
        long low = values.low()[rows[index]];
        if (Int128.compare(high, low, minimumHigh, minimumLow) < 0) {
          minimumHigh = high;
          minimumLow = low;
        }
        if (Int128.compare(high, low, maximumHigh, maximumLow) > 0) {
          maximumHigh = high;
          maximumLow = low;
        }
        output.writeLong(Long.reverseBytes(high));
        output.writeLong(Long.reverseBytes(low));
      }
    }

    @Override
    public void setBounds(Statistics statistics) {
      statistics
          .setMin_value(toBigEndian(minimumHigh, minimumLow))
          .setMax_value(toBigEndian(maximumHigh, maximumLow));
    }

    private byte[] toBigEndian(long high, long low) {
      return ByteBuffer.allocate(getValueWidth()).putLong(high).putLong(low).array();
    }
  }

  /** Months, days and unsigned milliseconds. See {@link IntervalEncoding#STANDARD}. */
  record IntervalEncoder() implements PlainEncoder {
    @Override
    public int getValueWidth() {
      return 3 * Integer.BYTES;
    }

    @Override
    public void encodeValues(Vector vector, int[] rows, int count, ByteOutput output) {
      var values = (Int128Vector) vector;
      for (int index = 0; index < count; index++) {
        Interval interval =
            Interval.fromWords(values.getHigh(rows[index]), values.low()[rows[index]]);
        output.writeInt(interval.months());
        output.writeInt(interval.days());
        output.writeInt((int) (interval.micros() / 1000));
      }
    }

    @Override
    public void setBounds(Statistics statistics) {
      // Parquet defines no order for intervals.
    }
  }

  /** Length-prefixed bytes. Long bounds are omitted, to keep the footer small. */
  final class StringEncoder implements PlainEncoder {
    private static final int MAX_BOUND_BYTES = 256;
    private static final int SHORT_VALUE_BYTES = 2 * Long.BYTES;

    private byte @Nullable [] minimum;
    private byte[] maximum = new byte[0];
    private long minimumPrefix;
    private long maximumPrefix;

    @Override
    public int getValueWidth() {
      return 0;
    }

    @Override
    public void encodeValues(Vector vector, int[] rows, int count, ByteOutput output) {
      var strings = (StringVector) vector;
      byte[] data = strings.data();
      if (data.length < count) {
        // Without padding, the entries of a small dictionary alternate between the two copies.
        data = Arrays.copyOf(data, data.length + SHORT_VALUE_BYTES);
      }
      long byteCount = (long) count * Integer.BYTES;
      for (int index = 0; index < count; index++) {
        byteCount += strings.getEnd(rows[index]) - strings.getStart(rows[index]);
      }
      byte[] target = output.reserveBytes(byteCount);
      int offset = output.getSize();
      for (int index = 0; index < count; index++) {
        int start = strings.getStart(rows[index]);
        int length = strings.getEnd(rows[index]) - start;
        LittleEndian.putInt(target, offset, length);
        offset += Integer.BYTES;
        if (length <= SHORT_VALUE_BYTES && start <= data.length - SHORT_VALUE_BYTES) {
          LittleEndian.putLong(target, offset, LittleEndian.getLong(data, start));
          LittleEndian.putLong(
              target, offset + Long.BYTES, LittleEndian.getLong(data, start + Long.BYTES));
        } else {
          System.arraycopy(data, start, target, offset, length);
        }
        offset += length;
      }
      output.setSize(offset);
    }

    @Override
    public void addStoredValues(ByteOutput values) {
      byte[] data = values.getArray();
      for (int offset = 0; offset < values.getSize(); ) {
        int length = LittleEndian.getInt(data, offset);
        updateBounds(data, offset + Integer.BYTES, length);
        offset += Integer.BYTES + length;
      }
    }

    /** The first 8 bytes decide most comparisons. {@code data} is padded. */
    private void updateBounds(byte[] data, int start, int length) {
      long prefix =
          BigEndian.getLong(data, start)
              & (length < Long.BYTES ? ~(-1L >>> (length * Byte.SIZE)) : -1L);
      if (minimum == null
          || compareWithBound(data, start, length, prefix, minimum, minimumPrefix) < 0) {
        minimum = Arrays.copyOfRange(data, start, start + length);
        minimumPrefix = prefix;
      }
      if (compareWithBound(data, start, length, prefix, maximum, maximumPrefix) > 0) {
        maximum = Arrays.copyOfRange(data, start, start + length);
        maximumPrefix = prefix;
      }
    }

    private static int compareWithBound(
        byte[] data, int start, int length, long prefix, byte[] bound, long boundPrefix) {
      if (prefix != boundPrefix) {
        return Long.compareUnsigned(prefix, boundPrefix);
      }
      return length <= Long.BYTES
          ? length - bound.length
          : Arrays.compareUnsigned(data, start, start + length, bound, 0, bound.length);
    }

    @Override
    public void setBounds(Statistics statistics) {
      if (minimum != null && Math.max(minimum.length, maximum.length) <= MAX_BOUND_BYTES) {
        statistics.setMin_value(minimum).setMax_value(maximum);
      }
    }
  }
}
