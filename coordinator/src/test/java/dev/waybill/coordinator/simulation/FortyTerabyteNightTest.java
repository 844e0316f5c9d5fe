package dev.waybill.coordinator.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FortyTerabyteNightTest {
  @Test
  void staysWithinItsDisksAndDiscardsNothing(@TempDir Path directory) throws Exception {
    FullSizeNight.FORTY_TERABYTES.simulateNight(SyntheticLake.generateStatements(directory));
  }
}
