package dev.waybill.coordinator;

import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.protocol.transport.TransportSecurity;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * The configuration of one coordinator process.
 *
 * @param controlAddress where workers connect; port 0 selects a free port
 * @param clientUrl where clients reach this coordinator, unique among the coordinators. Standbys
 *     report the leader's, and a restart with the same URL takes over its lease without waiting
 * @param buildId the digest of the environment fingerprint; workers with another one are refused
 * @param catalogUrls the URL of each Iceberg REST catalog, by name
 * @param allowsExternalFiles whether a table's metadata can name files outside its directory
 * @param tableRoots the further locations below which statements may name paths
 */
public record CoordinatorConfig(
    String storeUri,
    List<String> dataRoots,
    Map<String, String> catalogUrls,
    boolean allowsExternalFiles,
    List<String> tableRoots,
    InetSocketAddress controlAddress,
    String clientUrl,
    TransportSecurity security,
    String buildId,
    SchedulerOptions schedulerOptions) {}
