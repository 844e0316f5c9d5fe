package dev.waybill.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.record.WaveRecord;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestFiles;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a store of log format 8, whose leader crashed during a wave of the run night-1. */
class Version8StoreTest {
  private static final Path FIXTURE = Path.of("src/test/resources/stores/version-8");
  private static final SubmissionId SUBMISSION_ID = new SubmissionId("3c63760f17530759c0e4086e");

  @Test
  void endsTheWaveOfAnotherBuildAndContinuesItsRun(
      @TempDir Path directory, @TempDir Path dataDirectory) throws IOException {
    Path storeDirectory = directory.resolve("store");
    TestFiles.copyDirectory(FIXTURE, storeDirectory);
    Files.writeString(dataDirectory.resolve("parcels.csv"), "k,v\n1,1\n1,2\n2,3\n");
    assertThat(readWaves(storeDirectory)).singleElement().matches(WaveRecord::hasScan);

    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 1, 1, 512L << 20)) {
      RunInfo run =
          cluster.getService().awaitRun(SUBMISSION_ID, OptionalInt.empty(), Duration.ofMinutes(1));

      assertThat(TestRuns.describeOutcomes(run))
          .containsExactlyInAnyOrder("ranks executed", "totals executed");
    }
    assertThat(readWaves(storeDirectory)).isEmpty();
  }

  private static List<WaveRecord> readWaves(Path storeDirectory) {
    ObjectStore store = ObjectStores.open(storeDirectory.toString());
    return DurableState.replayLog(FencedLog.recoverLog(store)).getWaves().listWaves();
  }
}
