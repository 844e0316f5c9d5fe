package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.record.RunStatement;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fifth of the night's queries, on a cluster that is halved or doubled. Times are simulated. */
class ResizedNightTest {
  private static final int WORKER_COUNT = 8;
  private static final double SHARE_BEFORE_RESIZING = 0.4;
  private static final SyntheticLake LAKE = new SyntheticLake(100);

  @Test
  void takesLittleLongerThanTheCapacityRequiresAndScansNoTableAgain(@TempDir Path directory)
      throws Exception {
    List<RunStatement> statements =
        SimulatedNight.sampleStatements(SyntheticLake.generateStatements(directory), 0, 5);
    SimulatedNight constantNight = startNight(statements);
    constantNight.awaitRun();
    double constantMillis = (double) constantNight.getElapsedMillis();

    for (int workerCount : List.of(WORKER_COUNT / 2, 2 * WORKER_COUNT)) {
      SimulatedNight night = startNight(statements);
      night.cluster.events.runFor((long) (SHARE_BEFORE_RESIZING * constantMillis));
      night.resizeCluster(workerCount);
      night.awaitRun();

      double idealMillis =
          constantMillis
              * (SHARE_BEFORE_RESIZING + (1 - SHARE_BEFORE_RESIZING) * WORKER_COUNT / workerCount);
      assertThat((double) night.getElapsedMillis() / idealMillis)
          .as("%d workers", workerCount)
          .isLessThan(1.1);
      assertThat(night.cluster.getMetric(Metric.BUCKETS_RECOMPUTED)).isZero();
    }
  }

  private static SimulatedNight startNight(List<RunStatement> statements) {
    var night = new SimulatedNight(1, LAKE, WORKER_COUNT, 1, 3.6, 352L << 20);
    night.submitRun(statements);
    return night;
  }
}
