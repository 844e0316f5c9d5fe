package dev.waybill.shuffle;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards loopback connections to a test's own server, and injects a fault into its responses. */
final class FaultProxy implements AutoCloseable {
  enum Fault {
    FLIP_BIT,
    CLOSE,
    STALL
  }

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final int serverPort;
  private final Fault fault;
  private final long faultOffset;
  private final AtomicInteger remainingFaultCount;

  /** Injects {@code fault} at {@code faultOffset} of the first {@code faultCount} connections. */
  FaultProxy(int serverPort, Fault fault, long faultOffset, int faultCount) throws IOException {
    this.serverPort = serverPort;
    this.fault = fault;
    this.faultOffset = faultOffset;
    this.remainingFaultCount = new AtomicInteger(faultCount);
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  boolean hasInjectedAllFaults() {
    return remainingFaultCount.get() <= 0;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server, -1));
        Thread.startVirtualThread(() -> forwardBytes(server, client, faultOffset));
      }
    } catch (IOException e) {
      // The test closed the listener.
    }
  }

  private void forwardBytes(Socket source, Socket target, long remainingBeforeFault) {
    try (source;
        target) {
      byte[] buffer = new byte[8192];
      for (int length;
          (length = source.getInputStream().read(buffer)) > 0;
          remainingBeforeFault -= length) {
        if (remainingBeforeFault >= 0
            && remainingBeforeFault < length
            && remainingFaultCount.getAndDecrement() > 0) {
          if (fault != Fault.FLIP_BIT) {
            target.getOutputStream().write(buffer, 0, (int) remainingBeforeFault);
            if (fault == Fault.STALL) {
              source.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
            return;
          }
          buffer[(int) remainingBeforeFault] ^= 0x10;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException e) {
      // The opposite direction closed both sockets.
    }
  }
}
