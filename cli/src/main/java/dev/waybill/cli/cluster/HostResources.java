package dev.waybill.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The processors and memory that this host or container provides. */
public record HostResources(int processorCount, long memoryBytes) {
  public static HostResources detect() {
    return new HostResources(
        Runtime.getRuntime().availableProcessors(),
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getTotalMemorySize());
  }
}
