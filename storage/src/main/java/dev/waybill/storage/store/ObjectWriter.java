package dev.waybill.storage.store;

import java.io.OutputStream;

/** A streaming write. Closing it without {@link #commit} discards the data. */
public abstract class ObjectWriter extends OutputStream {
  /** A shorter range of {@link #copyRange} always passes through this process. */
  public static final int MIN_COPIED_RANGE_BYTES = 8_000_000;

  private static final int COPY_BUFFER_BYTES = 4 << 20;

  @Override
  public final void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public abstract void write(byte[] source, int offset, int length);

  /** Appends {@code length} bytes of {@code object}. S3 copies large ranges without a transfer. */
  public void copyRange(ObjectStore source, ObjectInfo object, long position, long length) {
    transferRange(source, object, position, length);
  }

  /** Appends {@code length} bytes of {@code object}, which pass through this process. */
  public final void transferRange(
      ObjectStore source, ObjectInfo object, long position, long length) {
    try (ObjectReader reader = source.openReader(object)) {
      byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, length)];
      for (long offset = 0; offset < length; offset += buffer.length) {
        int count = (int) Math.min(buffer.length, length - offset);
        reader.readFully(position + offset, buffer, 0, count);
        write(buffer, 0, count);
      }
    }
  }

  /** Makes {@code object} the whole content. S3 copies it without a transfer, whatever its size. */
  public void copyObject(ObjectStore source, ObjectInfo object) {
    copyRange(source, object, 0, object.size());
  }

  /** Makes the object visible and durable. */
  public abstract ObjectInfo commit();

  @Override
  public abstract void close();
}
