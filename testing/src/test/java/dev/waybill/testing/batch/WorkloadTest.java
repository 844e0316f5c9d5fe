package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestData;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadTest {
  @TempDir Path directory;

  static List<TestData> listWorkloads() {
    return List.of(TestData.NIGHTLY, TestData.WIDE, TestData.TPCH);
  }

  @ParameterizedTest
  @MethodSource("listWorkloads")
  void equalsDuckDbOnFourWorkerProcesses(TestData data) {
    CommandProcess.run(
            "run",
            "--data",
            data.getDataDirectory(),
            "--output",
            directory,
            "--workers=4",
            "--worker-threads=2",
            "--worker-memory=512m",
            data.getQueryDirectory())
        .assertSuccess();

    assertThat(directory.resolve("_SUCCESS")).exists();
    data.assertCorrectResults(directory);
  }
}
