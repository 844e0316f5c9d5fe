package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.cli.support.DirectoryLock;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The output directories that the run command accepts, and the files that it keeps in them. */
class OutputDirectoryTest extends RunCommandFixture {
  @Test
  void savesTheTablesOfATemporaryClusterOnlyInsideTheOutputDirectory() {
    writeQuery("escaping", "CREATE TABLE \"../escaped\" AS SELECT 1 AS n");
    writeQuery("valid", "CREATE TABLE saved AS SELECT 7 AS n");

    try (CommandProcess run = startTemporaryRun()) {
      assertThat(run.waitForExit().exitStatus()).isEqualTo(1);
    }

    assertThat(readRows("saved/part-00000")).containsExactly(List.of(7L));
    assertThat(output.resolveSibling("escaped")).doesNotExist();
  }

  @Test
  void refusesAnUnsupportedUriAsOutput() {
    writeQuery("first", "SELECT 1");

    assertUsageError(
        CommandProcess.run(
            "run", "--cluster", clusterDirectory, "--output", "unknown://bucket/output", queries),
        "Unsupported URI");
  }

  @Test
  void refusesAnOutputThatATableLinksTo(@TempDir Path data) throws IOException {
    writeQuery("first", "SELECT 1");
    Files.createSymbolicLink(data.resolve("linked"), output);

    assertUsageError(
        CommandProcess.run("run", "--data", data, "--output", output, queries), "overlaps");
  }

  @Test
  void retiresDroppedTablesAndTheResultsOfFormerQueries() {
    writeQuery("a_create", "SELECT 1");
    runBatch().assertSuccess();
    writeQuery("a_create", "CREATE TABLE staging AS SELECT 7 AS n");
    writeQuery("b_read", "SELECT n FROM staging");
    writeQuery("c_drop", "DROP TABLE staging");

    try (CommandProcess run = startTemporaryRun()) {
      run.waitForExit().assertSuccess();
    }

    assertThat(readRows("b_read")).containsExactly(List.of(7L));
    assertThat(output.resolve("staging")).doesNotExist();
    assertThat(output.resolve("a_create.parquet")).doesNotExist();
  }

  @Test
  void retiresOnlyItsOwnOutputsOfRemovedFiles() throws IOException {
    List.of("kept", "removed", "overwritten").forEach(name -> writeQuery(name, "SELECT 1"));
    runBatch("--run-id=removal").assertSuccess();
    Files.copy(output.resolve("kept.parquet"), output.resolve("copy.parquet"));
    Files.writeString(output.resolve("overwritten.parquet"), "written by a user");
    Files.delete(queries.resolve("removed.sql"));
    Files.delete(queries.resolve("overwritten.sql"));
    writeQuery("added", "SELECT 2");

    CommandProcess.run(
            "run",
            "--cluster",
            clusterDirectory,
            "--output",
            output,
            "--run-id=removal",
            queries.resolve("added.sql"))
        .assertSuccess();

    assertThat(output.toFile().list((_, name) -> name.endsWith(".parquet")))
        .containsExactlyInAnyOrder(
            "added.parquet", "kept.parquet", "copy.parquet", "overwritten.parquet");
    assertThat(readRows("_previous/removed")).containsExactly(List.of(1L));
  }

  @Test
  void retainsTheOutputsOfASeparateBatch() {
    List.of("daily", "optional", "weekly").forEach(name -> writeQuery(name, "SELECT 1"));

    for (List<String> names :
        List.of(List.of("daily", "optional"), List.of("weekly"), List.of("daily"))) {
      List<Path> files = names.stream().map(name -> queries.resolve(name + ".sql")).toList();
      CommandProcess.run("run", "--cluster", clusterDirectory, "--output", output, files)
          .assertSuccess();
    }

    assertThat(output.toFile().list((_, name) -> name.endsWith(".parquet")))
        .containsExactlyInAnyOrder("daily.parquet", "weekly.parquet");
  }

  @Test
  void leavesARefusedOutputUnchanged() {
    writeQuery("first", "SELECT 1");
    Path overlapping = TestData.NIGHTLY.getDataDirectory().resolve("carriers/_refused");

    assertUsageError(
        CommandProcess.run(
            "run",
            "--coordinator",
            cluster.getStatus().coordinators().getFirst().url(),
            "--secret-file",
            clusterDirectory.resolve("client.secret"),
            "--output",
            overlapping,
            queries),
        "overlaps");

    assertThat(overlapping).doesNotExist();
  }

  @Test
  void deletesOnlyLongUnusedStoresOfOtherRunIds() throws IOException {
    writeQuery("first", "SELECT 1");
    for (int ageDays : new int[] {1, 2, 3, 30}) {
      Files.setLastModifiedTime(
          Files.createDirectories(
              output.resolve("_store/" + new UUID(0, ageDays) + "/log/entries")),
          FileTime.from(Instant.now().minus(Duration.ofDays(ageDays))));
    }

    try (CommandProcess run = startTemporaryRun("--run-id=mistyped")) {
      run.waitForExit().assertSuccess();
    }

    assertThat(output.resolve("_store").toFile().list())
        .hasSize(4)
        .contains(new UUID(0, 1).toString(), new UUID(0, 2).toString(), new UUID(0, 3).toString());
  }

  @Test
  void keepsEntriesOfTheStoreDirectoryThatAreNotKnownToBeExpiredStores() throws IOException {
    writeQuery("first", "SELECT 1");
    List<Path> directories = new ArrayList<>();
    for (String path :
        List.of(
            new UUID(0, 1) + "/log/entries",
            new UUID(0, 2) + "/log/entries",
            new UUID(0, 3) + "/log/entries",
            new UUID(0, 4) + "/log/snapshots",
            new UUID(0, 5) + "/notes",
            "results/query",
            "lake/log/entries")) {
      directories.add(Files.createDirectories(output.resolve("_store/" + path)));
    }
    Files.setLastModifiedTime(directories.getLast(), FileTime.fromMillis(1000));

    runBatch().assertSuccess();

    assertThat(directories).allMatch(Files::exists);
  }

  @Test
  void holdsTheLockOfADirectoryWithoutAManifest() throws IOException {
    Files.createFile(output.resolve(".lock"));
    writeQuery("a_first", "SELECT 1");
    writeQuery("endless", "-- depends_on: a_first\n" + TestData.ENDLESS_QUERY);

    try (CommandProcess run =
        CommandProcess.start("run", "--cluster", clusterDirectory, "--output", output, queries)) {
      try {
        Polling.waitUntil(
            "a result is saved", () -> Files.exists(output.resolve("a_first.parquet")));
        assertThatThrownBy(() -> DirectoryLock.acquire(output, "the run").close())
            .hasMessageContaining("is locked");
      } finally {
        run.getHandle().destroy();
        var _ = run.waitForExit();
      }
    }
  }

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

  @Test
  void refusesAManifestOfALaterFormat() throws IOException {
    writeQuery("first", "SELECT 1");
    Files.writeString(
        output.resolve(".waybill-batches.json"), "{\"format_version\": 3, \"batches\": []}");

    assertThat(runBatch().errorOutput()).contains("expected format_version 1 to 2");
  }

  @Test
  void reportsTheElapsedTimeThatTheCoordinatorMeasured() {
    writeQuery("first", "SELECT 1");
    runBatch().assertSuccess();

    assertThat(readReport().queries().getFirst().elapsedSeconds())
        .isEqualTo(
            cluster
                .createClient()
                .getRun(readReport().submissionId())
                .statements()
                .getFirst()
                .elapsedTime());
  }
}
