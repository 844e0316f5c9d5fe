package dev.waybill.protocol.transport;

import java.util.zip.CRC32C;

/** A running digest of one direction of a connection, which exposes lost or repeated frames. */
public final class StreamDigest {
  private final CRC32C checksum = new CRC32C();
  private long frameCount;

  public void addFrame(byte[] frame) {
    checksum.update(frame);
    frameCount++;
  }

  public long getValue() {
    return (frameCount << Integer.SIZE) | checksum.getValue();
  }
}
