package dev.waybill.common.encoding;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.IdentifierParser;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows as columnar pages, which {@link PageDecoder} reads. Not thread-safe.
 *
 * <p>A page is its row count, then each column as a byte length, {@link ColumnFlags} and values.
 * Integers are {@link BitPacking} blocks. Plain strings are a block of lengths, then the bytes. The
 * container of a page adds its length and checksum.
 */
public final class PageEncoder {
  private static final int MAX_INTEGER_BITS = 56;

  /** Fewer strings do not reveal their format. */
  private static final int MIN_PARSED_ROW_COUNT = 8;

  private static final int SHORT_STRING_BYTES = 3 * Long.BYTES;

  /** The multiplicative inverse of 125, the odd factor of 1,000, modulo 2^64. */
  private static final long INVERSE_OF_125 = 0x1CAC083126E978D5L;

  /** The same for 15,625, the odd factor of 1,000,000. */
  private static final long INVERSE_OF_15625 = 0x790FB65668C26139L;

  /** A column omits the values of its NULLs if they exceed this fraction of its rows. */
  private static final int MIN_OMITTED_NULLS_DIVISOR = 10;

  private long[] nonNullValues = {};
  private final long[] scratchValues = new long[Batch.MAX_ROW_COUNT];
  private final StringPacking stringPacking = new StringPacking();
  private final IdentifierParser identifierParser = new IdentifierParser();
  private final int[] stringStarts = new int[Batch.MAX_ROW_COUNT];
  private final long[] nullWords = new long[Batch.MAX_ROW_COUNT / Long.SIZE];

  /** The number of valid {@link #nullWords}, or 0 if the current column has no NULL. */
  private int nullWordCount;

  private final BlockEncoder blocks = new BlockEncoder();
  private final boolean packsStrings;
  private final BlockEncoder.Goal wholePageGoal;

  /** How often a page is decoded and how far it travels. */
  public enum Use {
    /** Decoded once by its writer. Strings are copied, which is faster than packing them. */
    LOCAL_COPY,
    /** Stored for many reads. */
    STORAGE,
    /** Sent to another host, which costs far more per byte than a further pass over the values. */
    TRANSFER
  }

  public PageEncoder() {
    this(Use.STORAGE);
  }

  public PageEncoder(Use use) {
    packsStrings = use != Use.LOCAL_COPY;
    wholePageGoal = use == Use.TRANSFER ? BlockEncoder.Goal.SIZE : BlockEncoder.Goal.SPEED;
  }

  /**
   * Appends the rows {@code [start, start + rowCount)} of {@code columns} to {@code output} as one
   * page. {@code rowCount} is between 1 and {@link Batch#MAX_ROW_COUNT}.
   */
  public void encodePage(Vector[] columns, int start, int rowCount, ByteOutput output) {
    encodePage(columns, start, rowCount, /* isReadWhole= */ true, output);
  }

  /** Unless {@code isReadWhole}, the page is encoded for decoding a few rows at a time. */
  public void encodePage(
      Vector[] columns, int start, int rowCount, boolean isReadWhole, ByteOutput output) {
    blocks.setGoal(isReadWhole ? wholePageGoal : BlockEncoder.Goal.RANDOM_ACCESS);
    Objects.checkIndex(rowCount - 1, Batch.MAX_ROW_COUNT);
    output.writeInt(rowCount);
    for (Vector column : columns) {
      int headerOffset = output.getSize();
      output.writeInt(0);
      output.writeByte(0);
      int flags = encodeNulls(column.nulls(), start, rowCount, output);
      if (column instanceof LongVector longs) {
        flags |= encodeWords(longs.values(), start, rowCount, output);
      } else if (column instanceof Int128Vector words) {
        flags |= encodeInt128(words, start, rowCount, output);
      } else {
        flags |= encodeStrings((StringVector) column, start, rowCount, output);
      }
      LittleEndian.putInt(output.getArray(), headerOffset, output.getSize() - headerOffset);
      output.getArray()[headerOffset + Integer.BYTES] = (byte) flags;
    }
  }

  private int encodeNulls(boolean @Nullable [] nulls, int start, int count, ByteOutput output) {
    nullWordCount = 0;
    if (nulls == null) {
      return 0;
    }
    int wordCount = Math.ceilDiv(count, Long.SIZE);
    long union = 0;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      int firstIndex = wordIndex * Long.SIZE;
      nullWords[wordIndex] =
          packFlags(nulls, start + firstIndex, Math.min(Long.SIZE, count - firstIndex));
      union |= nullWords[wordIndex];
    }
    if (union == 0) {
      return 0;
    }
    nullWordCount = wordCount;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      output.writeLong(nullWords[wordIndex]);
    }
    return ColumnFlags.HAS_NULLS;
  }

  private static long packFlags(boolean[] flags, int start, int count) {
    long word = 0;
    for (int index = 0; index < count; index++) {
      word |= (long) (flags[start + index] ? 1 : 0) << index;
    }
    return word;
  }

  /** Returns the flags of a 64-bit column. */
  private int encodeWords(long[] values, int start, int count, ByteOutput output) {
    int nullCount = 0;
    for (int wordIndex = 0; wordIndex < nullWordCount; wordIndex++) {
      nullCount += Long.bitCount(nullWords[wordIndex]);
    }
    if (blocks.getGoal() != BlockEncoder.Goal.SIZE
        || nullCount < count / MIN_OMITTED_NULLS_DIVISOR + 1
        || nullCount == count) {
      return encodeInLargestUnit(values, start, count, output);
    }
    if (nonNullValues.length == 0) {
      nonNullValues = new long[Batch.MAX_ROW_COUNT];
    }
    for (int wordIndex = 0, valueIndex = 0; valueIndex < count - nullCount; wordIndex++) {
      int firstIndex = wordIndex * Long.SIZE;
      long word = ~nullWords[wordIndex] & BitPacking.getRangeMask(firstIndex, 0, count);
      for (; word != 0; word &= word - 1) {
        nonNullValues[valueIndex++] = values[start + firstIndex + Long.numberOfTrailingZeros(word)];
      }
    }
    nullWordCount = 0;
    return ColumnFlags.OMITS_NULLS
        | encodeInLargestUnit(nonNullValues, 0, count - nullCount, output);
  }

  /**
   * Divides the values by a unit that two samples suggest, if that is lossless; returns its flag.
   */
  private int encodeInLargestUnit(long[] values, int start, int count, ByteOutput output) {
    // Integers are rarely this large, while the bits of nearly all doubles are.
    long sample =
        values[start + (nullWordCount == 0 ? 0 : Math.min(findFirstNonNull(), count - 1))];
    if (Math.abs(sample >> MAX_INTEGER_BITS) > 1) {
      System.arraycopy(values, start, scratchValues, 0, count);
      replaceNullValues(sample);
      int scale = DecimalDoubles.tryScaleWords(scratchValues, count);
      if (scale != DecimalDoubles.NO_SCALE) {
        blocks.packValues(scratchValues, 0, count, output);
        return ColumnFlags.encodeScale(scale);
      }
    }
    long first = values[start];
    long last = values[start + count - 1];
    if (first != last && first % 1000 == 0 && last % 1000 == 0) {
      boolean isInMillions = first % 1_000_000 == 0 && last % 1_000_000 == 0;
      long inverse = isInMillions ? INVERSE_OF_15625 : INVERSE_OF_125;
      if (tryDivideValues(values, start, count, isInMillions ? 6 : 3, inverse)) {
        encodeLongs(scratchValues, 0, count, output);
        return isInMillions ? ColumnFlags.IS_IN_MILLIONS : ColumnFlags.IS_IN_THOUSANDS;
      }
    }
    encodeLongs(values, start, count, output);
    return 0;
  }

  /**
   * Divides by {@code 2^shift} times the odd number whose {@code inverse} is given. Wrapping
   * multiplication restores every value, a multiple or not, unless the shift discards a set bit.
   */
  private boolean tryDivideValues(long[] values, int start, int count, int shift, long inverse) {
    // The compiler vectorizes an in-place loop, but not one between arrays that might overlap.
    long[] quotients = scratchValues;
    System.arraycopy(values, start, quotients, 0, count);
    long unionBits = 0;
    for (int index = 0; index < count; index++) {
      unionBits |= quotients[index];
      quotients[index] = (quotients[index] >> shift) * inverse;
    }
    return Long.numberOfTrailingZeros(unionBits) >= shift;
  }

  private void encodeLongs(long[] values, int start, int count, ByteOutput output) {
    if (nullWordCount == 0) {
      blocks.packValues(values, start, count, output);
      return;
    }
    // The unspecified values of NULL rows must not widen the block.
    System.arraycopy(values, start, scratchValues, 0, count);
    replaceNullValues(scratchValues[Math.min(findFirstNonNull(), count - 1)]);
    blocks.packValues(scratchValues, 0, count, output);
  }

  private int findFirstNonNull() {
    int wordIndex = 0;
    while (wordIndex < nullWordCount - 1 && nullWords[wordIndex] == -1) {
      wordIndex++;
    }
    return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(~nullWords[wordIndex]);
  }

  private void replaceNullValues(long replacement) {
    for (int wordIndex = 0; wordIndex < nullWordCount; wordIndex++) {
      for (long word = nullWords[wordIndex]; word != 0; word &= word - 1) {
        scratchValues[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)] = replacement;
      }
    }
  }

  private int encodeInt128(Int128Vector vector, int start, int count, ByteOutput output) {
    long[] low = vector.low();
    long[] high = vector.high();
    encodeLongs(low, start, count, output);
    if (high == null) {
      return 0;
    }
    long significantBits = 0;
    for (int index = start; index < start + count; index++) {
      significantBits |= high[index] ^ (low[index] >> 63);
    }
    if (significantBits == 0) {
      return 0;
    }
    encodeLongs(high, start, count, output);
    return ColumnFlags.HAS_HIGH_WORDS;
  }

  private int encodeStrings(StringVector vector, int start, int count, ByteOutput output) {
    if (!(vector instanceof DictionaryVector encoded && 2 * encoded.entryCount() <= count)) {
      if (tryEncodeIdentifiers(vector, start, count, output)) {
        return ColumnFlags.HAS_IDENTIFIERS;
      }
      return vector instanceof DictionaryVector gathered
          ? encodeGatheredStrings(gathered, start, count, output)
          : encodeContiguousStrings((BytesVector) vector, start, count, packsStrings, output);
    }
    int[] ids = encoded.ids();
    for (int index = 0; index < count; index++) {
      scratchValues[index] = ids[start + index];
    }
    blocks.packValues(scratchValues, 0, count, output);
    output.writeInt(encoded.entryCount());
    encodeContiguousStrings(encoded.dictionary(), 0, encoded.entryCount(), false, output);
    return ColumnFlags.HAS_DICTIONARY;
  }

  private boolean tryEncodeIdentifiers(
      StringVector vector, int start, int count, ByteOutput output) {
    IdentifierCodes identifiers = IdentifierCodes.find(vector);
    if (identifiers != null) {
      identifiers.format().writeTo(output);
      encodeLongs(identifiers.codes(), start, count, output);
      return true;
    }
    IdentifierFormat format =
        packsStrings && count >= MIN_PARSED_ROW_COUNT
            ? IdentifierFormat.detectFormat(vector, start, count)
            : null;
    if (format == null || !identifierParser.parseStrings(format, vector, start, count)) {
      return false;
    }
    format.writeTo(output);
    encodeLongs(identifierParser.getCodes(), 0, count, output);
    return true;
  }

  private int encodeContiguousStrings(
      BytesVector vector, int start, int count, boolean allowsPacking, ByteOutput output) {
    int[] offsets = vector.offsets();
    for (int index = 0; index < count; index++) {
      int length = offsets[start + index + 1] - offsets[start + index];
      scratchValues[index] = length;
    }
    blocks.packValues(scratchValues, 0, count, output);
    System.arraycopy(offsets, start, stringStarts, 0, count);
    if (allowsPacking
        && stringPacking.tryPackStrings(
            vector.data(), stringStarts, scratchValues, count, blocks, output)) {
      return ColumnFlags.HAS_PACKED_STRINGS;
    }
    output.writeBytes(vector.data(), offsets[start], offsets[start + count] - offsets[start]);
    return 0;
  }

  private int encodeGatheredStrings(
      DictionaryVector vector, int start, int count, ByteOutput output) {
    int[] ids = vector.ids();
    int[] offsets = vector.dictionary().offsets();
    long maxByteCount = 0;
    for (int index = 0; index < count; index++) {
      int id = ids[start + index];
      int length = offsets[id + 1] - offsets[id];
      stringStarts[index] = offsets[id];
      scratchValues[index] = length;
      maxByteCount += length;
    }
    replaceNullValues(0);
    blocks.packValues(scratchValues, 0, count, output);
    if (packsStrings
        && stringPacking.tryPackStrings(
            vector.data(), stringStarts, scratchValues, count, blocks, output)) {
      return ColumnFlags.HAS_PACKED_STRINGS;
    }
    byte[] target = output.reserveBytes(maxByteCount);
    output.setSize(gatherBytes(vector.data(), count, target, output.getSize()));
    return 0;
  }

  private int gatherBytes(byte[] source, int count, byte[] target, int targetOffset) {
    for (int index = 0; index < count; index++) {
      int sourceOffset = stringStarts[index];
      int length = (int) scratchValues[index];
      if (length <= SHORT_STRING_BYTES && sourceOffset <= source.length - SHORT_STRING_BYTES) {
        // A fixed-size copy has no length-dependent branch. The next string overwrites the excess.
        LittleEndian.putLong(target, targetOffset, LittleEndian.getLong(source, sourceOffset));
        LittleEndian.putLong(
            target, targetOffset + 8, LittleEndian.getLong(source, sourceOffset + 8));
        LittleEndian.putLong(
            target, targetOffset + 16, LittleEndian.getLong(source, sourceOffset + 16));
      } else {
        System.arraycopy(source, sourceOffset, target, targetOffset, length);
      }
      targetOffset += length;
    }
    return targetOffset;
  }
}
