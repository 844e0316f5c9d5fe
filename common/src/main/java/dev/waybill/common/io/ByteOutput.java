package dev.waybill.common.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.Arrays;

/**
 * A growable, reusable byte buffer whose array always ends with {@link #PADDING_BYTES} spare bytes.
 */
public final class ByteOutput {
  /** The number of bytes after encoded data that word-sized loads and stores may touch. */
  public static final int PADDING_BYTES = 32;

  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  private byte[] data;
  private int size;

  public ByteOutput() {
    this(new byte[4 * PADDING_BYTES]);
  }

  /** Creates an empty buffer that uses {@code initialArray} until it has to grow. */
  public ByteOutput(byte[] initialArray) {
    data = initialArray;
  }

  /** Returns the backing array, which is valid until the buffer grows. */
  public byte[] getArray() {
    return data;
  }

  public int getSize() {
    return size;
  }

  /** Truncates the buffer, or extends it over bytes that were reserved and written directly. */
  public void setSize(int newSize) {
    size = newSize;
  }

  /** Ensures capacity for {@code byteCount} more bytes and returns the backing array. */
  public byte[] reserveBytes(long byteCount) {
    long requiredCapacity = size + byteCount + PADDING_BYTES;
    if (requiredCapacity > data.length) {
      growArray(requiredCapacity);
    }
    return data;
  }

  public void writeByte(int value) {
    reserveBytes(1)[size++] = (byte) value;
  }

  public void writeShort(int value) {
    LittleEndian.putShort(reserveBytes(Short.BYTES), size, (short) value);
    size += Short.BYTES;
  }

  public void writeInt(int value) {
    LittleEndian.putInt(reserveBytes(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    LittleEndian.putLong(reserveBytes(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), size, length);
    size += length;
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

  /** Writes the length of {@code value} and then its bytes. */
  public void writeSizedBytes(byte[] value) {
    writeVarLong(value.length);
    writeBytes(value, 0, value.length);
  }

  public void writeString(String value) {
    writeSizedBytes(value.getBytes(UTF_8));
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(data, size);
  }

  private void growArray(long requiredCapacity) {
    if (requiredCapacity > MAX_CAPACITY) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "Encoded pages require %d bytes; the limit is %d"
              .formatted(requiredCapacity, MAX_CAPACITY));
    }
    data = Arrays.copyOf(data, Math.clamp(2L * data.length, (int) requiredCapacity, MAX_CAPACITY));
  }
}
