package dev.waybill.coordinator.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TerabyteNightTest {
  @Test
  void staysWithinItsDisksAndDiscardsNothing(@TempDir Path directory) throws Exception {
    FullSizeNight.ONE_TERABYTE.simulateNight(SyntheticLake.generateStatements(directory));
  }
}
