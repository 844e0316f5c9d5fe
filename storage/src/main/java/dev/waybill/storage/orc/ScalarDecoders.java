package dev.waybill.storage.orc;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.storage.decoder.Utf8Validator;
import dev.waybill.storage.orc.StripeReader.ColumnDecoder;
import dev.waybill.storage.parquet.WriterCalendar;
import java.io.CharConversionException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Objects;
import java.util.TimeZone;
import java.util.stream.LongStream;
import org.apache.orc.OrcProto;
import org.apache.orc.OrcProto.Stream.Kind;
import org.apache.orc.impl.SerializationUtils;
import org.jspecify.annotations.Nullable;

/** Decodes the columns that have no children. */
final class ScalarDecoders {
  private static final int MAX_STRING_BYTES = 1 << 30;
  private static final int MAX_DICTIONARY_ENTRY_COUNT = 1 << 25;
  private static final int MAX_STORED_SCALE = 2 * Type.MAX_DECIMAL_PRECISION;

  /** Timestamps count the seconds from the start of 2015 in the writer's zone. */
  private static final long BASE_SECOND =
      LocalDate.of(2015, 1, 1).atStartOfDay().toEpochSecond(ZoneOffset.UTC);

  /** The lowest three bits of a stored fraction of a second select its factor. */
  private static final long[] NANOSECOND_FACTORS = {
    1, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  private static final TimeZone UTC = TimeZone.getTimeZone(ZoneOffset.UTC);

  private ScalarDecoders() {}

  static ColumnDecoder openDecoder(Stripe stripe, int id, OrcProto.Type.Kind kind, Type type)
      throws IOException {
    return switch (kind) {
      case BOOLEAN -> wrapLongs(stripe, LongDecoder.ofBits(stripe.openStream(id, Kind.DATA)));
      case BYTE -> wrapLongs(stripe, LongDecoder.ofBytes(stripe.openStream(id, Kind.DATA)));
      case SHORT, INT, LONG ->
          wrapLongs(stripe, stripe.openIntegers(id, Kind.DATA, /* isSigned= */ true));
      case FLOAT ->
          wrapLongs(
              stripe, LongDecoder.ofFloatingPoint(stripe.openStream(id, Kind.DATA), Float.BYTES));
      case DOUBLE ->
          wrapLongs(
              stripe, LongDecoder.ofFloatingPoint(stripe.openStream(id, Kind.DATA), Double.BYTES));
      case DATE -> wrapLongs(stripe, openDates(stripe, id));
      case TIMESTAMP -> wrapLongs(stripe, openTimestamps(stripe, id, stripe.getWriterZone()));
      case TIMESTAMP_INSTANT -> wrapLongs(stripe, openTimestamps(stripe, id, UTC));
      case DECIMAL -> openDecimals(stripe, id, type);
      case STRING, VARCHAR, CHAR, BINARY ->
          switch (stripe.getEncoding(id).getKind()) {
            case DIRECT, DIRECT_V2 -> openStrings(stripe, id, Kind.DATA, type);
            case DICTIONARY, DICTIONARY_V2 -> openDictionary(stripe, id, type);
          };
      case LIST, MAP, STRUCT, UNION, GEOMETRY, GEOGRAPHY ->
          throw new IOException("the column %d is a %s instead of %s".formatted(id, kind, type));
    };
  }

  /** Returns the start of each of {@code count} adjacent values, and then the end of the last. */
  static int[] sumLengths(long[] lengths, int count, int maxSum) throws IOException {
    var offsets = new int[count + 1];
    int sum = 0;
    for (int index = 0; index < count; index++) {
      if (Long.compareUnsigned(lengths[index], maxSum - sum) > 0) {
        throw new IOException("the lengths of %d values exceed %d".formatted(count, maxSum));
      }
      sum += (int) lengths[index];
      offsets[index + 1] = sum;
    }
    return offsets;
  }

  private static ColumnDecoder wrapLongs(Stripe stripe, LongDecoder decoder) {
    var buffer = new LongBuffer(stripe, decoder);
    return (rowCount, nulls) -> new LongVector(buffer.readRows(rowCount, nulls), nulls);
  }

  private static LongDecoder openDates(Stripe stripe, int id) throws IOException {
    LongDecoder days = stripe.openIntegers(id, Kind.DATA, /* isSigned= */ true);
    WriterCalendar calendar = stripe.getCalendar(UTC);
    return (values, count) -> {
      days.readValues(values, count);
      for (int index = 0; index < count; index++) {
        values[index] = calendar.convertDays(values[index]);
      }
    };
  }

  private static LongDecoder openTimestamps(Stripe stripe, int id, TimeZone zone)
      throws IOException {
    LongDecoder seconds = stripe.openIntegers(id, Kind.DATA, /* isSigned= */ true);
    var fractions =
        new LongBuffer(stripe, stripe.openIntegers(id, Kind.SECONDARY, /* isSigned= */ false));
    long baseSecond = BASE_SECOND - zone.getOffset(BASE_SECOND * 1000) / 1000;
    WriterCalendar calendar = stripe.getCalendar(zone);
    return (values, count) -> {
      seconds.readValues(values, count);
      long[] stored = fractions.readRows(count, null);
      for (int index = 0; index < count; index++) {
        long nanos = (stored[index] >> 3) * NANOSECOND_FACTORS[(int) stored[index] & 7];
        long second = values[index] + baseSecond;
        // Writers round the milliseconds of a time before 1970 towards zero.
        second -= second < 0 && nanos > 999_999 ? 1 : 0;
        long micros = Math.multiplyExact(second, 1_000_000) + Math.floorDiv(nanos, 1000);
        values[index] = calendar.isHybrid() ? calendar.convertMicros(micros) : micros;
      }
    };
  }

  /** Each value has its own scale, because writers remove trailing zeros. */
  private static ColumnDecoder openDecimals(Stripe stripe, int id, Type type) throws IOException {
    OrcStream digits = stripe.openStream(id, Kind.DATA);
    var scales =
        new LongBuffer(stripe, stripe.openIntegers(id, Kind.SECONDARY, /* isSigned= */ true));
    if (type.getPhysicalType() == PhysicalType.LONG) {
      long[] powers = LongStream.iterate(1, power -> 10 * power).limit(type.scale() + 1).toArray();
      return wrapLongs(
          stripe,
          (values, count) -> {
            long[] stored = scales.readRows(count, null);
            for (int index = 0; index < count; index++) {
              long zigzag = digits.readVarLong();
              long unscaled = (zigzag >>> 1) ^ -(zigzag & 1);
              long shift = type.scale() - stored[index];
              values[index] =
                  shift >= 0 && shift < powers.length
                      ? Math.multiplyExact(unscaled, powers[(int) shift])
                      : rescaleValue(BigInteger.valueOf(unscaled), stored[index], type)
                          .unscaledValue()
                          .longValueExact();
            }
          });
    }
    VectorBuilder builder = VectorBuilder.create(type);
    return (rowCount, nulls) -> {
      long[] stored = scales.readRows(rowCount, nulls);
      builder.reset();
      for (int row = 0; row < rowCount; row++) {
        Values.appendValue(
            type,
            builder,
            nulls != null && nulls[row]
                ? null
                : rescaleValue(SerializationUtils.readBigInteger(digits), stored[row], type));
      }
      return builder.build();
    };
  }

  private static BigDecimal rescaleValue(BigInteger unscaled, long scale, Type type)
      throws IOException {
    if (scale < -MAX_STORED_SCALE || scale > MAX_STORED_SCALE) {
      throw new IOException("a decimal has the scale " + scale);
    }
    BigDecimal value =
        new BigDecimal(unscaled, (int) scale).setScale(type.scale(), RoundingMode.HALF_UP);
    if (value.precision() > type.precision()) {
      throw new IOException("the value %s exceeds %s".formatted(value, type));
    }
    return value;
  }

  private static ColumnDecoder openStrings(Stripe stripe, int id, Kind dataKind, Type type)
      throws IOException {
    OrcStream bytes = stripe.openStream(id, dataKind);
    var lengths =
        new LongBuffer(stripe, stripe.openIntegers(id, Kind.LENGTH, /* isSigned= */ false));
    return new ColumnDecoder() {
      private byte[] data = new byte[0];

      @Override
      public Vector readVector(int rowCount, boolean @Nullable [] nulls) throws IOException {
        int[] offsets = sumLengths(lengths.readRows(rowCount, nulls), rowCount, MAX_STRING_BYTES);
        // The array grows with the bytes that exist, not with a length that may be corrupt.
        for (int size = 0; size < offsets[rowCount]; ) {
          int count = Math.clamp(bytes.available(), 1, offsets[rowCount] - size);
          if (size + count > data.length) {
            int newLength = VectorBuilder.growLength(data.length, size + count);
            stripe.addBufferBytes(newLength - data.length);
            data = Arrays.copyOf(data, newLength);
          }
          size += bytes.read(data, size, count);
        }
        if (type.equals(Type.VARCHAR) && !Utf8Validator.areValid(data, offsets, rowCount)) {
          throw new CharConversionException("a string is not valid UTF-8");
        }
        return new BytesVector(data, offsets, nulls);
      }
    };
  }

  private static ColumnDecoder openDictionary(Stripe stripe, int id, Type type) throws IOException {
    int entryCount = stripe.getEncoding(id).getDictionarySize();
    if (Integer.compareUnsigned(entryCount, MAX_DICTIONARY_ENTRY_COUNT) > 0) {
      throw new IOException("a dictionary has %d entries".formatted(entryCount));
    }
    // A NULL row refers to the first entry, so there must be one.
    var dictionary =
        entryCount == 0
            ? new BytesVector(new byte[0], new int[2], null)
            : (BytesVector)
                openStrings(stripe, id, Kind.DICTIONARY_DATA, type).readVector(entryCount, null);
    int idLimit = Math.max(1, entryCount);
    var buffer = new LongBuffer(stripe, stripe.openIntegers(id, Kind.DATA, /* isSigned= */ false));
    return (rowCount, nulls) -> {
      long[] stored = buffer.readRows(rowCount, nulls);
      var ids = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        ids[row] = Objects.checkIndex((int) stored[row], idLimit);
      }
      return new DictionaryVector(dictionary, idLimit, ids, nulls);
    };
  }
}
