package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.record.RunStatement;
import java.util.List;

/**
 * The night on 400 workers. A sample of its queries is simulated, on disks that are smaller in
 * proportion. {@code -Dsimulation.fullNight=true} simulates all, which takes minutes at 1 TB.
 */
enum FullSizeNight {
  /** The metadata limit is that of a coordinator with 1 GiB. */
  ONE_TERABYTE(1, 1, 352, 12, 0.35),

  /** The metadata limit is that of a coordinator with 2 GiB. */
  FORTY_TERABYTES(40, 8, 800, 75, 0.025);

  static final int WORKER_COUNT = 400;

  /** The size of all disks in lakes: half of what such a cluster typically has. */
  static final double DISK_FACTOR = 1.8;

  private static final long TERABYTE_SCALE = 3400;

  final int slotsPerWorker;
  final long maxMetadataBytes;
  private final int terabytes;
  private final int sampleStep;
  private final double sampleDiskFactor;

  FullSizeNight(
      int terabytes,
      int slotsPerWorker,
      long maxMetadataMebibytes,
      int sampleStep,
      double sampleDiskFactor) {
    this.terabytes = terabytes;
    this.slotsPerWorker = slotsPerWorker;
    maxMetadataBytes = maxMetadataMebibytes << 20;
    this.sampleStep = sampleStep;
    this.sampleDiskFactor = sampleDiskFactor;
  }

  SyntheticLake createLake(double topDeviceFraction) {
    return new SyntheticLake(terabytes * TERABYTE_SCALE, topDeviceFraction);
  }

  /** Fails if a reservation exceeds a disk, the metadata its limit, or if work is discarded. */
  void simulateNight(List<RunStatement> statements) {
    boolean isFull = Boolean.getBoolean("simulation.fullNight");
    SyntheticLake lake = createLake(/* topDeviceFraction= */ 0);
    var night =
        new SimulatedNight(
            1,
            lake,
            WORKER_COUNT,
            slotsPerWorker,
            isFull ? DISK_FACTOR : sampleDiskFactor,
            maxMetadataBytes);

    night.submitRun(SimulatedNight.sampleStatements(statements, 0, isFull ? 1 : sampleStep));
    night.awaitRun();

    System.out.printf(
        "%s: %d s, %.2f of the slots busy, fullest disk %.2f, %.2f lakes downloaded, %d waits%n",
        this,
        night.getElapsedMillis() / 1000,
        night.computeUtilization(),
        night.records.maxDiskShare,
        (double) night.records.downloadedBytes / (double) lake.getSizeBytes(),
        night.cluster.getMetric(Metric.DISK_WAITS));
    night.assertNoDiscardedWork();
    assertThat(night.maxReservedShare).isLessThanOrEqualTo(1);
    assertThat(night.records.maxDiskShare).isLessThanOrEqualTo(1);
  }
}
