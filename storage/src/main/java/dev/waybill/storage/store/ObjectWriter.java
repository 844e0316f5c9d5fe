package dev.waybill.storage.store;

import java.io.OutputStream;

/** A streaming write. Closing it without {@link #commit} discards the data. */
public abstract class ObjectWriter extends OutputStream {
  @Override
  public final void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public abstract void write(byte[] source, int offset, int length);

  /** Makes the object visible and durable. */
  public abstract ObjectInfo commit();

  @Override
  public abstract void close();
}
