package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts a cluster through the launcher, with umask 0 and a locale that is not installed. */
class LocalClusterTest {
  @TempDir static Path directory;
  private static LocalClusterStatus status;

  @BeforeAll
  static void startCluster() throws Exception {
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute("COPY (SELECT 1 AS v) TO '%s'".formatted(directory.resolve("a.parquet")));
    }
    runScript(
            """
            mkdir -p cluster/store $'data/t/city=Z\\xc3\\xbcrich' waybill
            cp a.parquet data/t/city=*
            cp -r "$CHECKOUT/bin" waybill
            ln -s "$CHECKOUT/cli/target/distribution/waybill/lib" waybill
            printf 'memory=600m\\ntable-root=%s/data' "$PWD" > cluster/coordinator.properties
            printf 'memory=400m\\nthreads=3' > cluster/worker.properties
            waybill/bin/waybill cluster start cluster --data data --workers 1 --worker-threads 1
            """)
        .assertSuccess();
    status = LocalCluster.open(directory.resolve("cluster")).getStatus();
  }

  @AfterAll
  static void stopCluster() {
    LocalCluster.open(directory.resolve("cluster")).stopProcesses();
  }

  @Test
  void appliesThePropertiesThatSelectJvmOptions() throws IOException {
    assertThat(readArguments(status.coordinators().getFirst().pid()))
        .contains("-Xmx" + (280 << 20));
    assertThat(readArguments(status.workers().getFirst().pid()))
        .contains("--memory=" + (400 << 20), "--threads=1");
  }

  @Test
  void appliesTheTableRoot() {
    assertThat(
            runScript(
                    "waybill/bin/waybill sql --cluster cluster --table u=a.parquet -c 'SELECT * FROM u'")
                .errorOutput())
        .contains("is outside");
  }

  @ParameterizedTest
  @CsvSource({
    "coordinator, http-port=1, a local cluster assigns it",
    "coordinator, bind=127.0.0.2, Remove the key 'bind'",
    "coordinator, tls-certificate=missing.pem, Remove the key 'tls-certificate'",
    "worker, memory=much, Invalid 'memory'",
    "coordinator, memory=100000g, does not fit"
  })
  void refusesAPropertyThatItCannotApply(
      String role, String line, String expected, @TempDir Path clusterDirectory)
      throws IOException {
    Files.writeString(clusterDirectory.resolve(role + ".properties"), line);

    assertThat(
            CommandProcess.run("cluster", "start", clusterDirectory, "--data", directory)
                .errorOutput())
        .contains(expected);
  }

  @Test
  void usesTheStoreOfItsPropertiesAndRefusesAnotherOne(@TempDir Path clusterDirectory)
      throws IOException {
    Path file = clusterDirectory.resolve("coordinator.properties");
    Path store = clusterDirectory.resolve("selected");
    String command =
        "waybill/bin/waybill cluster start '%s' --data data --workers 1 --worker-threads 1 --worker-memory 400m"
            .formatted(clusterDirectory);
    Files.writeString(file, "memory=600m\nstore=" + store);
    try {
      runScript(command).assertSuccess();
      Files.writeString(file, "memory=600m\nstore=" + clusterDirectory.resolve("other"));

      assertThat(runScript(command).errorOutput())
          .contains("the store of this cluster is " + store);
      assertThat(store.resolve("cluster-id")).exists();
    } finally {
      LocalCluster.open(clusterDirectory).stopProcesses();
    }
  }

  @Test
  void refusesAWorkerSecretThatOnlyOneRoleHas(@TempDir Path clusterDirectory) throws IOException {
    Path secretFile = Files.writeString(clusterDirectory.resolve("other.secret"), "a".repeat(32));

    refusesAPropertyThatItCannotApply(
        "worker", "worker-secret-file=" + secretFile, "the same secret", clusterDirectory);
  }

  @Test
  void upgradesTheFormatVersionAndRefusesANewerOne() throws IOException {
    Path file = directory.resolve("cluster/cluster.json");
    String current = Files.readString(file);
    String command = "waybill/bin/waybill cluster start cluster --worker-threads 1";
    Files.writeString(file, current.replace("\"format_version\": 3", "\"format_version\": 4"));
    String errorOutput = runScript(command).errorOutput();
    Files.writeString(file, current.replace("\"format_version\": 3", "\"format_version\": 1"));
    runScript(command).assertSuccess();

    assertThat(errorOutput).contains("expected format_version 1 to 3");
    assertThat(file).content().contains("\"format_version\": 3");
  }

  @Test
  void readsNonAsciiPathsAndArguments() {
    CommandProcess.Result result =
        runScript(
            """
            LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 waybill/bin/waybill sql --cluster cluster --format csv \\
              -c $'SELECT length(city) AS n FROM t WHERE city = \\'Z\\xc3\\xbcrich\\''
            """);

    assertThat(result.assertSuccess().output().lines()).containsExactly("n", "6");
  }

  @Test
  void hidesItsFilesFromOtherUsers() {
    CommandProcess.Result result =
        runScript(
            """
            echo 'SELECT v FROM t' > query.sql
            waybill/bin/waybill run --data data --output output --run-id night --workers 1 \\
              --worker-threads 1 --worker-memory 400m query.sql >&2
            find cluster output/_store ! -perm /077 -prune -o -type f -size +0 ! -name '*.properties' -print
            find cluster/store output/_store/* -perm /077
            """);

    assertThat(result.assertSuccess().output()).isEmpty();
  }

  @Test
  void refusesAWorkerWithAnotherEnvironment() {
    CommandProcess.Result result =
        runScript(
            """
            mkdir -p other/lib && cp -r waybill/bin other && ln -s "$PWD"/waybill/lib/* other/lib
            cp other/lib/*slf4j-api*.jar other/lib/added.jar
            WAYBILL_WORKER_JAVA_OPTS=-Djava.locale.providers=HOST other/bin/waybill worker --store cluster/store \\
              --worker-secret-file cluster/worker.secret --directory other/data --port 0 --threads 1 \\
              --memory 400m --coordinator 127.0.0.1:%d
            """
                .formatted(status.coordinators().getFirst().controlPort()));

    assertThat(result.errorOutput())
        .contains(
            "refused this worker",
            "JDK locale providers is HOST, expected CLDR",
            "library added.jar");
  }

  private static String[] readArguments(long processId) throws IOException {
    return Files.readString(Path.of("/proc/" + processId + "/cmdline")).split("\0", -1);
  }

  private static CommandProcess.Result runScript(String script) {
    var builder =
        new ProcessBuilder("bash", "-ec", "umask 0\n" + script).directory(directory.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put("LANG", "xx_XX.UTF-8");
    builder.environment().put("WAYBILL_AOT", "false");
    builder.environment().put("CHECKOUT", TestTools.getCheckoutDirectory().toString());
    try (var process = new CommandProcess(builder)) {
      return process.waitForExit();
    }
  }
}
