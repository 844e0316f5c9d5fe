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
