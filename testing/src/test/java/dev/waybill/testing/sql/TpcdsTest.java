package dev.waybill.testing.sql;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestData;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs TPC-DS on separate processes. {@code -Dwaybill.tpcds.scale=1} selects the full data set. */
class TpcdsTest {
  private static final double SCALE =
      Double.parseDouble(System.getProperty("waybill.tpcds.scale", "0.01"));

  @Test
  void equalsDuckDb(@TempDir Path outputDirectory) {
    var data = new TestData(Workload.TPCDS, SCALE, 0);

    CommandProcess.run(
            "run",
            "--data",
            data.getDataDirectory(),
            "--output",
            outputDirectory,
            "--workers=2",
            "--worker-threads=2",
            "--worker-memory=1g",
            data.getQueryDirectory())
        .assertSuccess();

    data.assertCorrectResults(outputDirectory);
  }
}
