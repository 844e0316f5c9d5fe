package dev.waybill.benchmark.s3;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The connections to the model of one host, and how fast it has answered. Thread-safe. */
final class Peer {
  private static final int MAX_IDLE_CONNECTION_COUNT = 2;
  private static final double SMOOTHING_FACTOR = 0.25;

  /** A host that is avoided gets another request after this long. */
  private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final InetSocketAddress address;
  private final BlockingQueue<HttpConnection> idleConnections =
      new ArrayBlockingQueue<>(MAX_IDLE_CONNECTION_COUNT);
  private final AtomicInteger pendingCount = new AtomicInteger();
  private double meanDelayNanos;
  private long measurementNanos;

  /** Sends one request and reads its whole response. Returns the size of the response's body. */
  interface Exchange {
    long exchangeMessages(HttpConnection connection) throws IOException;
  }

  Peer(InetSocketAddress address) {
    this.address = address;
  }

  void runExchange(Exchange exchange) throws IOException {
    long startNanos = System.nanoTime();
    long bodyBytes = 0;
    pendingCount.incrementAndGet();
    try {
      HttpConnection idle = idleConnections.poll();
      HttpConnection connection =
          idle == null ? new HttpConnection(SocketChannel.open(address)) : idle;
      boolean isRetained = false;
      try {
        bodyBytes = exchange.exchangeMessages(connection);
        isRetained = idleConnections.offer(connection);
      } finally {
        if (!isRetained) {
          connection.close();
        }
      }
    } catch (IOException e) {
      startNanos -= MEASUREMENT_LIFETIME_NANOS;
      throw e;
    } finally {
      pendingCount.decrementAndGet();
      recordDelay((System.nanoTime() - startNanos) / (1 + bodyBytes / 1e6));
    }
  }

  /** Unanswered requests count, so a host that has stopped is avoided before any has ended. */
  synchronized double estimateDelay() {
    boolean isCurrent = System.nanoTime() - measurementNanos < MEASUREMENT_LIFETIME_NANOS;
    double leastNanos = (double) TimeUnit.MILLISECONDS.toNanos(S3Model.FIRST_BYTE_MILLIS);
    return (pendingCount.get() + 1) * Math.max(leastNanos, isCurrent ? meanDelayNanos : 0);
  }

  void closeConnections() throws IOException {
    for (HttpConnection idle = idleConnections.poll();
        idle != null;
        idle = idleConnections.poll()) {
      idle.close();
    }
  }

  private synchronized void recordDelay(double delayNanos) {
    meanDelayNanos += SMOOTHING_FACTOR * (delayNanos - meanDelayNanos);
    measurementNanos = System.nanoTime();
  }
}
