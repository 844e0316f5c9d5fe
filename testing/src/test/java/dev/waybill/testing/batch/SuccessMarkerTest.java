package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Outputs that a user's file blocks, and the marker of success. */
class SuccessMarkerTest extends RunCommandFixture {
  @Test
  void neitherReplacesNorMovesAUsersFileWithTheNameOfAStatement() throws IOException {
    writeQuery("query", "SELECT 1");
    writeQuery("failure", "SELECT missing");
    writeQuery("write", "CREATE OR REPLACE VIEW constant AS SELECT 1");
    List<Path> files = new ArrayList<>();
    for (String name : List.of("query", "failure", "write")) {
      files.add(Files.writeString(output.resolve(name + ".parquet"), "written by a user"));
    }

    CommandProcess.Result result = runBatch();

    assertThat(files).allSatisfy(file -> assertThat(file).hasContent("written by a user"));
    assertThat(result.errorOutput()).contains("query.parquet, which exists and was not written");
  }

  @Test
  void neitherReplacesNorMovesAUsersCopyOfAnOutput() throws IOException {
    writeQuery("first", "SELECT 1");
    runBatch().assertSuccess();
    Files.createDirectory(output.resolve("saved"));
    Files.createFile(output.resolve("saved/_WAYBILL_TABLE"));
    List<String> copyNames = List.of("query", "failure", "saved/part-00000");
    for (String name : copyNames) {
      Files.copy(output.resolve("first.parquet"), output.resolve(name + ".parquet"));
    }
    writeQuery("query", "SELECT 2");
    writeQuery("failure", "SELECT missing");
    writeQuery("write", "CREATE TABLE saved AS SELECT 2 AS n");

    try (CommandProcess run = startTemporaryRun()) {
      assertThat(run.waitForExit().errorOutput())
          .contains("query.parquet, which exists", "Cannot save table 'saved'");
    }
    Files.delete(queries.resolve("write.sql"));
    assertThat(runBatch().errorOutput()).contains("query.parquet, which exists");

    assertThat(copyNames)
        .allSatisfy(name -> assertThat(readRows(name)).containsExactly(List.of(1L)));
    Files.delete(output.resolve("query.parquet"));
    runBatch();
    assertThat(readRows("query")).containsExactly(List.of(2L));
  }

  @Test
  void withholdsTheSuccessMarkerWhileAnOmittedTableCopyIsRefused() throws IOException {
    writeQuery("write", "CREATE TABLE saved AS SELECT 2 AS n");
    Path usersDirectory = Files.createDirectory(output.resolve("saved"));
    try (CommandProcess run = startTemporaryRun("--run-id=refusal")) {
      assertThat(run.waitForExit().errorOutput()).contains("Cannot save table 'saved'");
    }
    writeQuery("other", "SELECT 1");
    Path data = TestData.NIGHTLY.getDataDirectory();

    CommandProcess.Result result = repeatOtherQuery("--data", data);

    assertThat(output.resolve("_SUCCESS")).doesNotExist();
    assertThat(result.errorOutput()).contains("Cannot save table 'saved'");
    Files.delete(usersDirectory);
    repeatOtherQuery("--data", data).assertSuccess();
    assertThat(readRows("saved/part-00000")).containsExactly(List.of(2L));
  }

  @Test
  void withholdsTheSuccessMarkerWhileAnOmittedResultIsRefused() throws IOException {
    writeQuery("query", "SELECT 2");
    writeQuery("other", "SELECT 1");
    Path usersFile = Files.writeString(output.resolve("query.parquet"), "written by a user");
    assertThat(runBatch("--run-id=refusal").exitStatus()).isOne();

    CommandProcess.Result result = repeatOtherQuery("--cluster", clusterDirectory);

    assertThat(output.resolve("_SUCCESS")).doesNotExist();
    assertThat(result.errorOutput()).contains("query.parquet, which exists");
    Files.delete(usersFile);
    result = repeatOtherQuery("--cluster", clusterDirectory);
    assertThat(output.resolve("_SUCCESS")).doesNotExist();
    assertThat(result.errorOutput()).contains("query.parquet is missing");
    runBatch("--run-id=refusal").assertSuccess();
    repeatOtherQuery("--cluster", clusterDirectory).assertSuccess();
    assertThat(readRows("query")).containsExactly(List.of(2L));
  }

  @Test
  void withholdsTheSuccessMarkerWhileAUsersFileReplacesAnOmittedResult() throws IOException {
    writeQuery("query", "SELECT 2");
    writeQuery("other", "SELECT 1");
    runBatch().assertSuccess();
    Path usersFile = Files.writeString(output.resolve("query.parquet"), "written by a user");
    assertThat(runBatch("--run-id=refusal").exitStatus()).isOne();

    CommandProcess.Result result = repeatOtherQuery("--cluster", clusterDirectory);

    assertThat(output.resolve("_SUCCESS")).doesNotExist();
    assertThat(result.errorOutput()).contains("query.parquet, which exists");
    assertThat(usersFile).hasContent("written by a user");
  }

  @Test
  void removesTheSuccessMarkerWhenWaitingFails() {
    writeQuery("first", "SELECT 1");
    runBatch().assertSuccess();

    CommandProcess.Result result =
        CommandProcess.run(
            "runs", "wait", "unknown", "--cluster", clusterDirectory, "--output", output);

    assertThat(result.exitStatus()).isOne();
    assertThat(output.resolve("_SUCCESS")).doesNotExist();
  }

  private CommandProcess.Result repeatOtherQuery(String targetOption, Path target) {
    return CommandProcess.run(
        "run",
        targetOption,
        target,
        "--output",
        output,
        "--run-id=refusal",
        queries.resolve("other.sql"));
  }
}
