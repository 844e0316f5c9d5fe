package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.record.RunStatement;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sixth of the night's queries on 32 workers, of which one is replaced by an empty one 20 times
 * per fault-free makespan. Tasks take the time that the cost model gives them.
 */
class SustainedLossTest {
  private static final int WORKER_COUNT = 32;
  private static final int LOSSES_PER_MAKESPAN = 20;
  private static final double MAX_MAKESPAN_RATIO = 1.6;
  private static final double MAX_WORK_RATIO = 1.25;
  private static final SyntheticLake LAKE = new SyntheticLake(800);

  private static List<RunStatement> statements;
  private static SimulatedNight baseline;

  @BeforeAll
  static void runWithoutFaults(@TempDir Path directory) throws Exception {
    statements = SimulatedNight.sampleStatements(SyntheticLake.generateStatements(directory), 0, 6);
    baseline = startNight();
    baseline.awaitRun();
    assertThat(baseline.records.uploadMillis).as("uploads without a loss").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheMakespanAndTheRepeatedWork(boolean hasNotice) {
    long intervalMillis = baseline.getElapsedMillis() / LOSSES_PER_MAKESPAN;
    SimulatedNight night = startNight();
    night.replaceWorkers(intervalMillis, hasNotice ? intervalMillis : 0);

    night.awaitRun();

    double makespanRatio = (double) night.getElapsedMillis() / (double) baseline.getElapsedMillis();
    double workRatio =
        (double) (night.records.taskMillis + night.records.restartedMillis)
            / (double) baseline.records.taskMillis;
    System.out.printf(
        "Notice %b: %.2f times the makespan of %d s, %.2f times the work, milliseconds %s%n",
        hasNotice,
        makespanRatio,
        baseline.getElapsedMillis() / 1000,
        workRatio,
        night.records.millisByKind);
    assertThat(night.records.lostIncarnations).hasSizeGreaterThanOrEqualTo(LOSSES_PER_MAKESPAN - 1);
    assertThat(makespanRatio).isLessThanOrEqualTo(MAX_MAKESPAN_RATIO);
    assertThat(workRatio).isLessThanOrEqualTo(MAX_WORK_RATIO);
  }

  private static SimulatedNight startNight() {
    var night = new SimulatedNight(1, LAKE, WORKER_COUNT, 1, 12, 352 << 20);
    night.setSettings(Map.of("reuse.store_buckets", "true"));
    night.submitRun(statements);
    return night;
  }
}
