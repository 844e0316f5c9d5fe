package dev.waybill.storage.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.math.Int128;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.storage.parquet.IntervalText;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.TypeWidening;
import dev.waybill.storage.parquet.ValueLayout;
import dev.waybill.storage.parquet.WriterCalendar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.UUID;

/**
 * Converts the PLAIN values of a file's column to the vector encoding of the table's type. Data
 * pages, dictionaries and statistics all pass through it, so they cannot disagree.
 *
 * <p>The output has little-endian values of {@link #getOutputWidth} bytes, or length-prefixed
 * strings. The common types are already in that form and are not copied.
 */
final class ValueConverter {
  static final int INT128_BYTES = 16;

  private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final int UUID_TEXT_LENGTH = 36;

  private final ParquetColumn column;
  private final Type tableType;
  private final boolean truncatesNanoseconds;
  private final ValueLayout layout;
  private final int inputWidth;
  private final int outputWidth;
  private final boolean convertsToDouble;
  private final boolean keepsInt96Nanoseconds;

  /** The factor from the file's unit to the table's: a decimal scale or a unit of time. */
  private final BigInteger multiplier;

  private final boolean isIdentity;

  /**
   * Whether a table declares a narrower integer type than its file, so that each value is checked.
   */
  private final boolean isNarrowing;

  ValueConverter(ParquetColumn column, Type tableType, boolean truncatesNanoseconds) {
    Type fileType = column.type();
    boolean isWidening = TypeWidening.isConvertible(fileType, tableType);
    isNarrowing =
        !isWidening
            && tableType.isInteger()
            && (fileType.isInteger() || column.layout() == ValueLayout.UNSIGNED_INTEGER);
    if (!isWidening && !isNarrowing) {
      throw new WaybillException(
          ErrorCode.SCHEMA_CONFLICT,
          "column %s has type %s; expected %s".formatted(column.name(), fileType, tableType));
    }
    this.column = column;
    this.tableType = tableType;
    this.truncatesNanoseconds = truncatesNanoseconds;
    layout = column.layout();
    inputWidth = column.valueWidth();
    convertsToDouble = tableType.isFloatingPoint() && !fileType.isFloatingPoint();
    keepsInt96Nanoseconds =
        layout == ValueLayout.INT96_TIMESTAMP && tableType.equals(Type.TIMESTAMP_NS);
    multiplier = computeMultiplier(fileType, tableType);
    boolean isStoredValue =
        layout == ValueLayout.SIGNED_INTEGER || tableType.equals(Type.TIMESTAMP_NS);
    isIdentity =
        switch (layout) {
          case FLOAT64 -> true;
          case BYTES -> inputWidth == 0;
          case SIGNED_INTEGER, NANOSECONDS ->
              isStoredValue
                  && column.calendar() == null
                  && !convertsToDouble
                  && !isNarrowing
                  && multiplier.equals(BigInteger.ONE)
                  && tableType.getPhysicalType() == PhysicalType.LONG;
          default -> false;
        };
    outputWidth =
        switch (tableType.getPhysicalType()) {
          case LONG -> isIdentity ? inputWidth : Long.BYTES;
          case INT128 -> INT128_BYTES;
          case BYTES -> 0;
        };
  }

  private static BigInteger computeMultiplier(Type fileType, Type tableType) {
    if (fileType.equals(tableType) || tableType.isDecimal()) {
      return BigInteger.TEN.pow(tableType.scale() - fileType.scale());
    }
    long microsPerUnit = fileType.equals(Type.DATE) ? Interval.MICROS_PER_DAY : 1;
    return BigInteger.valueOf(microsPerUnit * (tableType.equals(Type.TIMESTAMP_NS) ? 1000 : 1));
  }

  int getOutputWidth() {
    return outputWidth;
  }

  /** Returns all values of {@code input}, in {@code buffer} if they require conversion. */
  ByteReader convertValues(ByteReader input, PageBuffer buffer) {
    if (isIdentity) {
      return input;
    }
    if (outputWidth == 0) {
      return convertFixedLengthStrings(input, buffer);
    }
    int count = inputWidth > 0 ? input.getRemainingBytes() / inputWidth : countByteArrays(input);
    byte[] target = buffer.reserveArray((long) count * outputWidth);
    int size = count * outputWidth;
    if (convertsToDouble) {
      convertToDoubles(input, target, size);
    } else if (outputWidth == Long.BYTES) {
      convertToLongs(input, target, size);
    } else {
      convertToInt128s(input, target, size);
    }
    return new ByteReader(target, 0, size);
  }

  private void convertToLongs(ByteReader input, byte[] target, int size) {
    long factor = multiplier.longValueExact();
    WriterCalendar calendar = column.calendar();
    if (calendar != null && calendar.isLocalTime() && tableType.equals(Type.TIMESTAMPTZ)) {
      // The stored value is already the instant.
      calendar = null;
    }
    boolean isDate = column.type().equals(Type.DATE);
    for (int offset = 0; offset < size; offset += Long.BYTES) {
      int length = inputWidth > 0 ? inputWidth : input.readInt();
      int start = input.consumeBytes(length);
      long value = decodeLong(input.getBuffer(), start, length);
      if (calendar != null) {
        value = isDate ? calendar.convertDays(value) : calendar.convertMicros(value);
      }
      if (Math.multiplyHigh(value, factor) != (value * factor) >> 63
          || (isNarrowing && !fitsTableType(value))) {
        throw createConflictError("a value outside the range of");
      }
      long extraNanos =
          keepsInt96Nanoseconds ? LittleEndian.getLong(input.getBuffer(), start) % 1000 : 0;
      LittleEndian.putLong(target, offset, value * factor + extraNanos);
    }
  }

  private boolean fitsTableType(long value) {
    boolean exceedsType =
        (tableType.equals(Type.TINYINT) && value != (byte) value)
            || (tableType.equals(Type.SMALLINT) && value != (short) value)
            || (tableType.equals(Type.INTEGER) && value != (int) value);
    return !exceedsType && (value >= 0 || layout != ValueLayout.UNSIGNED_INTEGER);
  }

  private void convertToDoubles(ByteReader input, byte[] target, int size) {
    for (int offset = 0; offset < size; offset += Long.BYTES) {
      int length = inputWidth > 0 ? inputWidth : input.readInt();
      int start = input.consumeBytes(length);
      long low = decodeLong(input.getBuffer(), start, length);
      long high = decodeHighWord(input.getBuffer(), start, length, low);
      double value = (double) low;
      if (high != low >> 63 || Math.abs(value) >= 0x1p53) {
        BigInteger integer = Values.toBigInteger(high, low);
        value = integer.doubleValue();
        if (!new BigDecimal(value).toBigInteger().equals(integer)) {
          throw createConflictError("the value " + integer + ", which is not exact as");
        }
      }
      LittleEndian.putLong(target, offset, Double.doubleToRawLongBits(value));
    }
  }

  private WaybillException createConflictError(String problem) {
    return new WaybillException(
        ErrorCode.SCHEMA_CONFLICT,
        "column %s has %s %s, its type in the table".formatted(column.name(), problem, tableType));
  }

  private long convertNanosToMicros(long nanos) {
    if (nanos % 1000 != 0 && !truncatesNanoseconds) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "column %s has nanoseconds, but its type %s holds microseconds; set scan.truncate_nanoseconds=true to discard them"
              .formatted(column.name(), tableType));
    }
    return nanos / 1000;
  }

  private long decodeInt96(byte[] data, int offset) {
    long dayMicros =
        (LittleEndian.getInt(data, offset + Long.BYTES) - (long) JULIAN_DAY_OF_EPOCH)
            * Interval.MICROS_PER_DAY;
    long nanos = LittleEndian.getLong(data, offset);
    return dayMicros + (keepsInt96Nanoseconds ? nanos / 1000 : convertNanosToMicros(nanos));
  }

  /** Returns bits 64 to 127 of an integer or decimal whose lower bits are {@code low}. */
  private long decodeHighWord(byte[] data, int offset, int length, long low) {
    if (length > Long.BYTES) {
      return getBigEndianLong(data, offset, length - Long.BYTES);
    }
    return layout == ValueLayout.UNSIGNED_INTEGER ? 0 : low >> 63;
  }

  private Interval decodeInterval(byte[] data, int offset, int length) {
    return switch (layout) {
      case INTERVAL_TEXT -> IntervalText.parseInterval(new String(data, offset, length, UTF_8));
      case MONTHS -> new Interval(Math.toIntExact(getSignedInteger(data, offset)), 0, 0);
      case INTERVAL -> {
        int months = LittleEndian.getInt(data, offset);
        int days = LittleEndian.getInt(data, offset + Integer.BYTES);
        if ((months | days) < 0) {
          throw ParquetErrors.createUnsupportedError(
              "an interval of 2^31 or more months or days in column " + column.name());
        }
        yield new Interval(
            months,
            days,
            Integer.toUnsignedLong(LittleEndian.getInt(data, offset + Long.BYTES)) * 1000);
      }
      default -> {
        long micros = decodeLong(data, offset, length);
        yield new Interval(
            0, (int) (micros / Interval.MICROS_PER_DAY), micros % Interval.MICROS_PER_DAY);
      }
    };
  }

  private long decodeLong(byte[] data, int offset, int length) {
    return switch (layout) {
      case BOOLEAN -> data[offset] & 1;
      case SIGNED_INTEGER -> getSignedInteger(data, offset);
      case UNSIGNED_INTEGER ->
          length == Long.BYTES
              ? LittleEndian.getLong(data, offset)
              : Integer.toUnsignedLong(LittleEndian.getInt(data, offset));
      case FLOAT16 ->
          Double.doubleToRawLongBits(
              Float.float16ToFloat((short) LittleEndian.getInt(data, offset)));
      case FLOAT32 ->
          Double.doubleToRawLongBits(Float.intBitsToFloat(LittleEndian.getInt(data, offset)));
      case MILLISECONDS -> Math.multiplyExact(getSignedInteger(data, offset), 1000L);
      case SECONDS -> Math.multiplyExact(getSignedInteger(data, offset), 1_000_000L);
      case NANOSECONDS -> convertNanosToMicros(getSignedInteger(data, offset));
      case INT96_TIMESTAMP -> decodeInt96(data, offset);
      case BINARY_DECIMAL -> getBigEndianLong(data, offset, length);
      default -> throw new IllegalStateException("No 64-bit conversion for " + layout);
    };
  }

  private void convertToInt128s(ByteReader input, byte[] target, int size) {
    byte[] data = input.getBuffer();
    long factorLow = multiplier.longValue();
    long factorHigh = multiplier.shiftRight(Long.SIZE).longValue();
    boolean isInterval = tableType.isInterval();
    boolean isRescaled = !multiplier.equals(BigInteger.ONE);
    for (int offset = 0; offset < size; offset += INT128_BYTES) {
      int length = inputWidth > 0 ? inputWidth : input.readInt();
      int start = input.consumeBytes(length);
      long low;
      long high;
      if (isInterval) {
        Interval interval = decodeInterval(data, start, length);
        high = interval.getHighWord();
        low = interval.micros();
      } else {
        low = decodeLong(data, start, length);
        high = decodeHighWord(data, start, length, low);
      }
      if (isRescaled) {
        // The table's precision holds the product, so its low 128 bits are exact.
        high = Int128.multiplyHigh(high, low, factorHigh, factorLow);
        low *= factorLow;
      }
      LittleEndian.putLong(target, offset, low);
      LittleEndian.putLong(target, offset + Long.BYTES, high);
    }
  }

  private ByteReader convertFixedLengthStrings(ByteReader input, PageBuffer buffer) {
    int count = input.getRemainingBytes() / inputWidth;
    int length = layout == ValueLayout.UUID ? UUID_TEXT_LENGTH : inputWidth;
    byte[] target = buffer.reserveArray(count * (Integer.BYTES + (long) length));
    int offset = 0;
    for (int index = 0; index < count; index++) {
      LittleEndian.putInt(target, offset, length);
      offset += Integer.BYTES;
      if (layout == ValueLayout.UUID) {
        var uuid =
            new UUID(Long.reverseBytes(input.readLong()), Long.reverseBytes(input.readLong()));
        System.arraycopy(uuid.toString().getBytes(UTF_8), 0, target, offset, length);
      } else {
        System.arraycopy(input.getBuffer(), input.consumeBytes(length), target, offset, length);
      }
      offset += length;
    }
    return new ByteReader(target, 0, offset);
  }

  private long getSignedInteger(byte[] data, int offset) {
    return inputWidth == Long.BYTES
        ? LittleEndian.getLong(data, offset)
        : LittleEndian.getInt(data, offset);
  }

  /** Returns the low 64 bits of a big-endian two's complement integer of {@code length} bytes. */
  private static long getBigEndianLong(byte[] data, int offset, int length) {
    int usedLength = Math.min(length, Long.BYTES);
    long word = Long.reverseBytes(LittleEndian.getLong(data, offset + length - usedLength));
    return usedLength == 0 ? 0 : word >> (8 * (Long.BYTES - usedLength));
  }

  private static int countByteArrays(ByteReader input) {
    var values = new ByteReader(input.getBuffer(), input.getPosition(), input.getRemainingBytes());
    int count = 0;
    while (values.getRemainingBytes() > 0) {
      values.consumeBytes(values.readInt());
      count++;
    }
    return count;
  }
}
