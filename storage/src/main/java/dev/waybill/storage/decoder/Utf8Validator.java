package dev.waybill.storage.decoder;

import com.google.common.base.Utf8;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetErrors;
import java.util.BitSet;

/** Detects VARCHAR values that are not UTF-8, which every string function assumes. */
public final class Utf8Validator {
  private static final long NON_ASCII_BITS = 0x8080808080808080L;

  private Utf8Validator() {}

  /** Checks the first {@code count} values, which are adjacent and start at {@code data[0]}. */
  public static boolean areValid(byte[] data, int[] offsets, int count) {
    int length = offsets[count];
    int start = skipAscii(data, 0, length);
    if (start == length) {
      return true;
    }
    boolean isValid = true;
    while (start < length) {
      // A character ends before an ASCII byte, so the bytes up to one can be checked by themselves.
      int end = start;
      while (end < length && data[end] < 0) {
        end = Math.min(length, end + Long.BYTES);
      }
      isValid &= Utf8.isWellFormed(data, start, end - start);
      start = skipAscii(data, end, length);
    }
    for (int index = 1; index < count && offsets[index] < length; index++) {
      // A continuation byte here means that a character spans two values.
      isValid &= (data[offsets[index]] & 0xC0) != 0x80;
    }
    return isValid;
  }

  /**
   * Returns a copy of {@code values} whose invalid strings are empty, and adds those to {@code
   * invalidRows}.
   */
  static BytesVector clearInvalidValues(BytesVector values, int count, BitSet invalidRows) {
    var builder = new BytesVectorBuilder();
    for (int row = 0; row < count; row++) {
      if (values.isNull(row)) {
        builder.appendNull();
      } else if (Utf8.isWellFormed(values.data(), values.getStart(row), values.getLength(row))) {
        builder.appendBytes(values.data(), values.getStart(row), values.getLength(row));
      } else {
        builder.appendString("");
        invalidRows.set(row);
      }
    }
    return builder.build();
  }

  /**
   * Returns {@code values}, the cleared copy of {@code storedValues}, if {@code invalidRows} is
   * empty.
   */
  static Vector validateRows(Vector values, BitSet invalidRows, Vector storedValues) {
    if (!invalidRows.isEmpty()) {
      throw new InvalidValuesException(
          ParquetErrors.createCorruptionError(
              "a STRING value is not valid UTF-8; write the column as UTF-8 or as binary"),
          values,
          invalidRows,
          storedValues);
    }
    return values;
  }

  /**
   * Returns the index of the first byte from {@code start} that is not ASCII, or {@code length}.
   */
  private static int skipAscii(byte[] data, int start, int length) {
    int offset = start;
    while (offset <= length - 2 * Long.BYTES
        && ((LittleEndian.getLong(data, offset) | LittleEndian.getLong(data, offset + Long.BYTES))
                & NON_ASCII_BITS)
            == 0) {
      offset += 2 * Long.BYTES;
    }
    while (offset < length && data[offset] >= 0) {
      offset++;
    }
    return offset;
  }
}
