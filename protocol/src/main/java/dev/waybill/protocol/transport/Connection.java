package dev.waybill.protocol.transport;

/** An ordered stream of frames. Methods are thread-safe and do not block. */
public interface Connection {
  /** The largest frame that a connection accepts. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** Queues {@code frame} until {@link #flush}. Connections may share one immutable array. */
  void send(byte[] frame);

  void flush();

  /** Flushes and closes the connection. The listener is notified later. */
  void close();
}
