package dev.waybill.testing.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks random histories of a repeated run id against {@link RepetitionModel}. The properties
 * {@code repetition.firstSeed} and {@code repetition.seeds} select the seeds.
 */
@Timeout(300)
class RepetitionModelTest {
  private static final long FIRST_SEED = Long.getLong("repetition.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("repetition.seeds", 10);

  private static ModelCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ModelCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neitherLosesNorDuplicatesNorHidesAWrite(long seed) throws IOException {
    new ModelScenario(cluster, seed).checkHistory();
  }
}
