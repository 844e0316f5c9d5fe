package dev.waybill.protocol.worker;

/**
 * The fixed properties of a worker process.
 *
 * @param host the advertised host of the shuffle port
 * @param memoryBytes the memory available to the operators of all tasks
 * @param cacheId identifies the table cache across restarts, or 0 if the worker has none
 * @param cacheBytes the limit of that cache
 * @param zone names the workers that may lose their links together; empty if unknown
 */
public record WorkerProperties(
    String host,
    int shufflePort,
    int slotCount,
    long memoryBytes,
    String buildId,
    long processId,
    String dataDirectory,
    long cacheId,
    long cacheBytes,
    String zone) {
  /** Describes a worker without a zone. */
  public WorkerProperties(
      String host,
      int shufflePort,
      int slotCount,
      long memoryBytes,
      String buildId,
      long processId,
      String dataDirectory,
      long cacheId,
      long cacheBytes) {
    this(
        host,
        shufflePort,
        slotCount,
        memoryBytes,
        buildId,
        processId,
        dataDirectory,
        cacheId,
        cacheBytes,
        "");
  }
}
