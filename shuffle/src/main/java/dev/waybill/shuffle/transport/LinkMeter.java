package dev.waybill.shuffle.transport;

/** Measures for how long a connection has pending requests, and what it receives. Thread-safe. */
final class LinkMeter {
  record Sample(int sourceId, long busyNanos, long receivedBytes) {}

  private final int sourceId;
  private boolean isBusy;
  private long lastUpdateNanos;
  private long busyNanos;
  private long receivedBytes;

  LinkMeter(int sourceId) {
    this.sourceId = sourceId;
  }

  int getSourceId() {
    return sourceId;
  }

  synchronized void setBusy(boolean hasPendingRequests) {
    advanceTime(System.nanoTime());
    isBusy = hasPendingRequests;
  }

  synchronized void addBytes(int byteCount) {
    receivedBytes += byteCount;
  }

  /** Returns the totals since the previous call. */
  synchronized Sample pollSample(long nowNanos) {
    advanceTime(nowNanos);
    var sample = new Sample(sourceId, busyNanos, receivedBytes);
    busyNanos = 0;
    receivedBytes = 0;
    return sample;
  }

  private void advanceTime(long nowNanos) {
    busyNanos += isBusy ? nowNanos - lastUpdateNanos : 0;
    lastUpdateNanos = nowNanos;
  }
}
