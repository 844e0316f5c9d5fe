package dev.waybill.storage.orc;

import com.google.common.io.ByteStreams;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import java.io.IOException;
import org.apache.orc.impl.BitFieldReader;
import org.apache.orc.impl.RunLengthByteReader;
import org.apache.orc.impl.RunLengthIntegerReader;
import org.apache.orc.impl.RunLengthIntegerReaderV2;

/** A sequence of values of at most 64 bits, without NULLs. */
interface LongDecoder {
  /** Writes the next {@code count} values to the start of {@code values}. */
  void readValues(long[] values, int count) throws IOException;

  static LongDecoder ofBits(OrcStream stream) {
    var bits = new BitFieldReader(stream);
    return (values, count) -> {
      for (int index = 0; index < count; index++) {
        values[index] = bits.next();
      }
    };
  }

  static LongDecoder ofBytes(OrcStream stream) {
    var bytes = new RunLengthByteReader(stream);
    return (values, count) -> {
      for (int index = 0; index < count; index++) {
        values[index] = bytes.next();
      }
    };
  }

  static LongDecoder ofVersion1(OrcStream stream, boolean isSigned) throws IOException {
    var integers = new RunLengthIntegerReader(stream, isSigned);
    return (values, count) -> {
      for (int index = 0; index < count; index++) {
        values[index] = integers.next();
      }
    };
  }

  static LongDecoder ofVersion2(OrcStream stream, boolean isSigned) throws IOException {
    var integers = new RunLengthIntegerReaderV2(stream, isSigned, /* skipCorrupt= */ false);
    return (values, count) -> {
      for (int index = 0; index < count; index++) {
        values[index] = integers.next();
      }
    };
  }

  /** Returns the bits of doubles, from IEEE numbers of {@code width} bytes. */
  static LongDecoder ofFloatingPoint(OrcStream stream, int width) {
    var bytes = new byte[Batch.MAX_ROW_COUNT * width];
    return (values, count) -> {
      for (int start = 0; start < count; start += Batch.MAX_ROW_COUNT) {
        int partCount = Math.min(count - start, Batch.MAX_ROW_COUNT);
        ByteStreams.readFully(stream, bytes, 0, partCount * width);
        for (int index = 0; index < partCount; index++) {
          values[start + index] =
              Double.doubleToLongBits(
                  width == Float.BYTES
                      ? Float.intBitsToFloat(LittleEndian.getInt(bytes, index * Float.BYTES))
                      : Double.longBitsToDouble(LittleEndian.getLong(bytes, index * Double.BYTES)));
        }
      }
    };
  }
}
