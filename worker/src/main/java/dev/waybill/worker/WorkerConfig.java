package dev.waybill.worker;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.protocol.transport.TransportSecurity;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a worker.
 *
 * @param coordinatorAddresses the control ports of all coordinators
 * @param dataDirectories hold shuffle and spill files; one worker uses each at a time
 * @param advertisedHost the host at which other workers reach the shuffle port
 * @param shufflePort the port to bind, or 0 for any
 * @param memoryBytes the budget of the whole process, which {@link WorkerMemory} divides
 * @param diskLimitBytes the limit of shuffle files, spill files and the cache, or {@link
 *     #NO_DISK_LIMIT}
 * @param cacheBytes the limit of cached data, or {@link #NO_DISK_LIMIT}
 * @param fetchLogFile the file to which {@link FetchLog} appends, or null for none
 * @param zone names the workers that may lose their links together; empty if unknown
 */
public record WorkerConfig(
    List<InetSocketAddress> coordinatorAddresses,
    String storeUri,
    List<Path> dataDirectories,
    String bindHost,
    String advertisedHost,
    int shufflePort,
    int threadCount,
    long memoryBytes,
    long diskLimitBytes,
    long cacheBytes,
    TransportSecurity security,
    String buildId,
    @Nullable Path fetchLogFile,
    String zone) {
  public static final long NO_DISK_LIMIT = Long.MAX_VALUE;

  public WorkerConfig {
    coordinatorAddresses = List.copyOf(coordinatorAddresses);
    if (coordinatorAddresses.isEmpty()) {
      throw new WaybillException(ErrorCode.INVALID_ARGUMENT, "coordinatorAddresses is empty");
    }
  }

  /** Configures a worker without a zone. */
  public WorkerConfig(
      List<InetSocketAddress> coordinatorAddresses,
      String storeUri,
      List<Path> dataDirectories,
      String bindHost,
      String advertisedHost,
      int shufflePort,
      int threadCount,
      long memoryBytes,
      long diskLimitBytes,
      long cacheBytes,
      TransportSecurity security,
      String buildId,
      @Nullable Path fetchLogFile) {
    this(
        coordinatorAddresses,
        storeUri,
        dataDirectories,
        bindHost,
        advertisedHost,
        shufflePort,
        threadCount,
        memoryBytes,
        diskLimitBytes,
        cacheBytes,
        security,
        buildId,
        fetchLogFile,
        "");
  }
}
