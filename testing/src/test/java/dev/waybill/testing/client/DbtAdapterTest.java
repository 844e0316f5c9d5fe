package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example dbt project, with the adapter installed from its wheel, on separate processes. */
class DbtAdapterTest {
  @TempDir Path directory;

  @Test
  void buildsThreeNightsAcrossAFailover() throws IOException {
    Path dbt = TestTools.requireProgram("dbt");
    Path checkout = TestTools.getCheckoutDirectory();
    Path pip = dbt.resolveSibling("pip");
    runProgram(
        directory,
        Map.of(),
        "cp",
        "-R",
        checkout.resolve("dbt-waybill"),
        checkout.resolve("examples/dbt"),
        directory);
    runProgram(
        directory,
        Map.of(),
        pip,
        "wheel",
        "--no-index",
        "--no-deps",
        "--no-build-isolation",
        "--wheel-dir=wheels",
        "./dbt-waybill");
    runProgram(
        directory,
        Map.of(),
        pip,
        "install",
        "--no-index",
        "--no-deps",
        "--find-links=wheels",
        "--target=packages",
        "dbt_waybill");

    try (var cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            checkout.resolve("examples/three-nights/data"),
            1,
            "--coordinators=2")) {
      LocalClusterStatus status = cluster.getStatus();
      Map<String, String> environment =
          Map.of(
              "PYTHONPATH", directory.resolve("packages").toString(),
              "DO_NOT_TRACK", "1",
              "DBT_PROJECT_DIR", directory.resolve("dbt").toString(),
              "DBT_PROFILES_DIR", directory.resolve("dbt").toString(),
              "WAYBILL_COORDINATORS",
                  status.coordinators().stream()
                      .map(LocalClusterStatus.Coordinator::url)
                      .collect(Collectors.joining(",")),
              "DBT_ENV_SECRET_WAYBILL_TOKEN", Files.readString(Path.of(status.clientSecretFile())));
      for (int day = 1; day <= 3; day++) {
        if (day == 3) {
          status.coordinators().stream()
              .filter(LocalClusterStatus.Coordinator::isLeader)
              .forEach(leader -> ProcessCluster.killProcess(leader.pid()));
        }
        runProgram(
            directory, environment, dbt, "build", "--vars", "day: '2027-03-0%d'".formatted(day));
      }

      CommandProcess.Result result =
          CommandProcess.run(
              "sql",
              "--cluster",
              cluster.getDirectory(),
              "--format=csv",
              "-c",
              """
              USE shop; FROM revenue ORDER BY ALL; FROM loads ORDER BY ALL;
              SELECT region, is_deleted, dbt_valid_to::DATE AS until FROM customer_history WHERE customer_id = 10 ORDER BY dbt_valid_from;
              SELECT count(*) AS relations FROM information_schema.tables WHERE table_schema = 'shop'\
              """);
      assertThat(result.assertSuccess().output())
          .isEqualToNormalizingNewlines(
              """
              day,region,label,amount
              2027-03-01,north,King's Road,120.00
              2027-03-01,south,"Docks, east",35.50
              2027-03-02,south,"Docks, east",80.25
              2027-03-02,west,,19.99
              2027-03-03,south,"Docks, east",64.00
              2027-03-03,west,,250.00
              day,order_count
              2027-03-01,2
              2027-03-02,2
              2027-03-03,2
              region,is_deleted,until
              north,false,2027-03-02
              south,false,2027-03-03
              south,true,
              relations
              7
              """);
    }
  }

  static void runProgram(Path directory, Map<String, String> environment, Object... command) {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .directory(directory.toFile());
    builder.environment().putAll(environment);
    try (var process = new CommandProcess(builder)) {
      CommandProcess.Result result = process.waitForExit();
      assertThat(result.exitStatus()).as("%s", result).isZero();
    }
  }
}
