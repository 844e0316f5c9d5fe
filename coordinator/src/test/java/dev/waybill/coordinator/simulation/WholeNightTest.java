package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All queries of the night on eight workers, whose disks are as scarce as at full size. */
class WholeNightTest {
  @Test
  void staysWithinItsDisksAndKeepsTheSlotsBusy(@TempDir Path directory) throws Exception {
    var night =
        new SimulatedNight(1, new SyntheticLake(24), 8, 1, FullSizeNight.DISK_FACTOR, 352L << 20);

    night.submitRun(SyntheticLake.generateStatements(directory));
    night.awaitRun();

    night.assertNoDiscardedWork();
    assertThat(night.records.maxDiskShare).isLessThanOrEqualTo(1);
    assertThat(night.computeUtilization()).isGreaterThan(0.85);
  }
}
