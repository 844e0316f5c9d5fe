package dev.waybill.protocol.transport;

/** Receives the events of authenticated connections, in order for each connection. */
public interface ConnectionListener {
  void onConnected(Connection connection);

  void onFrame(Connection connection, byte[] frame);

  void onClosed(Connection connection);
}
