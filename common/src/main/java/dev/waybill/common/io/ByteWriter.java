package dev.waybill.common.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.encoding.LittleEndian;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.Arrays;
import java.util.Objects;

/** A growable byte array with little-endian and variable-length integer writes. */
public final class ByteWriter {
  private static final int MAX_SIZE = Integer.MAX_VALUE - 64;

  private byte[] buffer = new byte[0];
  private int size;

  /** Returns the backing array, which is valid until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getSize() {
    return size;
  }

  /**
   * Truncates the content, or extends it over bytes that were stored after {@link #reserveBytes}.
   */
  public void setSize(int newSize) {
    size = Objects.checkIndex(newSize, buffer.length + 1);
  }

  /** Ensures capacity for {@code count} more bytes and returns the backing array. */
  public byte[] reserveBytes(long count) {
    if (count > buffer.length - size) {
      if (size + count > MAX_SIZE) {
        throw new WaybillException(
            ErrorCode.LIMIT_EXCEEDED,
            "A buffer requires %d bytes; the limit is %d".formatted(size + count, MAX_SIZE));
      }
      buffer =
          Arrays.copyOf(
              buffer, Math.clamp(2L * buffer.length + 64, (int) (size + count), MAX_SIZE));
    }
    return buffer;
  }

  public void writeByte(int value) {
    reserveBytes(1)[size++] = (byte) value;
  }

  public void writeInt(int value) {
    LittleEndian.putInt(reserveBytes(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    LittleEndian.putLong(reserveBytes(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Writes {@code value} as an unsigned LEB128 integer. */
  public void writeVarLong(long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    writeByte((int) remaining);
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), size, length);
    size += length;
  }

  /** Writes the length of {@code value} and then its bytes. */
  public void writeSizedBytes(byte[] value) {
    writeVarLong(value.length);
    writeBytes(value, 0, value.length);
  }

  public void writeString(String value) {
    writeSizedBytes(value.getBytes(UTF_8));
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }
}
