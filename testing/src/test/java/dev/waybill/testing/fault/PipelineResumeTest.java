package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.CommandProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats a finished pipeline. */
class PipelineResumeTest extends PipelineFixture {
  @ParameterizedTest
  @ValueSource(strings = {"a_drop_before_creation", "z_drop_after_use"})
  void appendsOnceAlthoughThePipelineDropsItsStagingTable(String dropName) throws IOException {
    writeQuery(dropName, "DROP TABLE IF EXISTS staging");
    if (dropName.startsWith("a")) {
      assertThat(countRows("CREATE TABLE staging AS SELECT 1 AS from_previous_run")).isEqualTo(1);
    }

    CommandProcess.run(createRunArguments()).assertSuccess();
    CommandProcess.run(createRunArguments()).assertSuccess();

    assertThat(countRows("SELECT * FROM history")).isEqualTo(2 * SHIPMENT_COUNT);
  }

  @Test
  void keepsATableThatWasCreatedAfterTheRun() throws IOException {
    writeQuery("a_drop", "DROP TABLE IF EXISTS staging");
    writeQuery("d_replace", "CREATE OR REPLACE TABLE latest AS SELECT 1 AS night");
    assertThat(countRows("CREATE TABLE staging AS SELECT 1 AS from_previous_run")).isEqualTo(1);
    CommandProcess.run(createRunArguments()).assertSuccess();
    List<String> names = List.of("staging", "latest");
    names.forEach(
        name -> countRows("CREATE OR REPLACE TABLE " + name + " AS SELECT * FROM carriers"));

    CommandProcess.Result rerun = CommandProcess.run(createRunArguments());

    assertThat(rerun.exitStatus()).isEqualTo(1);
    for (String name : names) {
      assertThat(rerun.errorOutput()).contains(name + " was since created outside the run");
      assertThat(countRows("SELECT * FROM " + name)).isEqualTo(CARRIER_COUNT);
    }
  }
}
