package dev.waybill.testing.deploy;

import static dev.waybill.testing.deploy.RenderedChart.getElement;
import static dev.waybill.testing.deploy.RenderedChart.getList;
import static dev.waybill.testing.deploy.RenderedChart.getText;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the containers of the chart as processes, each on its own loopback address, and acts as
 * their autoscaler.
 */
class HelmChartTest {
  private static final String DOMAIN = "night-coordinator.default.svc";
  private static final int QUERY_COUNT = 9;

  /** No other process has these addresses, so the pods can use the chart's ports. */
  private final String addressPrefix =
      "127.%d.%d."
          .formatted(
              64 + ProcessHandle.current().pid() / 256 % 128, ProcessHandle.current().pid() % 256);

  private final Map<String, CommandProcess> podsByName = new LinkedHashMap<>();

  @TempDir Path directory;
  private RenderedChart chart;
  private SSLContext tlsContext;

  @AfterEach
  void stopPods() {
    podsByName.values().forEach(CommandProcess::close);
  }

  @Test
  void namesAMissingValue() {
    assertThat(RenderedChart.runHelm(List.of("image=waybill", "data=/data")).errorOutput())
        .contains("store is required");
  }

  @Test
  void rendersAFixedClusterWithoutTls() {
    RenderedChart fixed =
        RenderedChart.render(
            List.of(
                "image=waybill,data=/data,store=/store,tls=false",
                "autoscaling.enabled=false,worker.replicas=7,worker.config.cache-size=9g"));

    assertThat(fixed.manifests()).noneMatch(manifest -> manifest.toString().contains("keda"));
    JsonObject workers = fixed.getManifest("Deployment");
    assertThat(getText(workers, "spec.replicas")).isEqualTo("7");
    assertThat(workers.toString())
        .contains("--no-tls", "--cache-size=9g")
        .doesNotContain(".pem", "client.secret");
  }

  @Test
  void scalesFromZeroAndBackAcrossAFailover() throws Exception {
    createSecrets();
    chart =
        RenderedChart.render(
            List.of(
                "image=waybill,data=" + Files.createDirectory(directory.resolve("data")),
                "store=" + directory.resolve("store"),
                "coordinator.memoryMiB=512,worker.memoryMiB=512,worker.threads=1",
                "autoscaling.maxWorkers=2,autoscaling.scaleUpTime=20s"));
    JsonObject coordinators = chart.getManifest("StatefulSet");
    startPod(coordinators, "night-coordinator-0", 1);
    Polling.waitUntil("the first coordinator leads", () -> isLeader(0));
    startPod(coordinators, "night-coordinator-1", 2);
    String probePath =
        getText(coordinators, "spec.template.spec.containers.0.readinessProbe.httpGet.path");
    Polling.waitUntil("the standby is ready", () -> readUrl(1, probePath).isPresent());
    assertThat(computeReplicaCount()).isZero();

    Path queries = Files.createDirectory(directory.resolve("queries"));
    for (int index = 0; index < QUERY_COUNT; index++) {
      Files.writeString(
          queries.resolve("q%d.sql".formatted(index)),
          "SELECT count(DISTINCT i %% %d) FROM range(100000) t(i)".formatted(index + 1));
    }
    try (CommandProcess run =
        CommandProcess.startWithEnvironment(
            getHostsEnvironment(),
            "run",
            "--coordinator=https://night-coordinator-0.%s:8470,https://night-coordinator-1.%1$s:8470"
                .formatted(DOMAIN),
            "--secret-file=" + directory.resolve("client.secret"),
            "--tls-trust=" + directory.resolve("certificate.pem"),
            "--output=" + directory.resolve("output"),
            queries)) {
      Polling.waitUntil("the run requests workers", () -> computeReplicaCount() == 2);
      assertThat(readUrl(0, "/metrics").orElseThrow()).contains("\nwaybill_desired_workers 2.0\n");
      ProcessCluster.sendSignal("TERM", podsByName.get("night-coordinator-0").getHandle().pid());
      Polling.waitUntil(
          "the standby requests them", () -> isLeader(1) && computeReplicaCount() == 2);
      for (int index = 0; index < 2; index++) {
        startPod(chart.getManifest("Deployment"), "night-worker-" + index, 10 + index);
      }
      run.waitForExit().assertSuccess();
    }
    for (int index = 0; index < QUERY_COUNT; index++) {
      assertThat(
              ResultFiles.readRows(
                  List.of(directory.resolve("output/q%d.parquet".formatted(index)))))
          .containsExactly(List.of(index + 1L));
    }

    assertThat(computeReplicaCount()).isZero();
    Polling.waitUntil("both workers have joined", () -> countRemovableWorkers() == 2);
    for (int index = 0; index < 2; index++) {
      CommandProcess worker = podsByName.get("night-worker-" + index);
      ProcessCluster.sendSignal("TERM", worker.getHandle().pid());
      assertThat(worker.waitForExit().exitStatus()).isIn(0, 143);
    }
    Polling.waitUntil("the workers have left", () -> countRemovableWorkers() == 0);
  }

  private void createSecrets() throws IOException, GeneralSecurityException {
    LocalFiles.createSecret(directory.resolve("client.secret"));
    LocalFiles.createSecret(directory.resolve("worker.secret"));
    for (String prefix : List.of("", "worker-")) {
      String command =
          "%s req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=DNS:*.%s,IP:%s1,IP:%3$s2 -keyout %skey.pem -out %scertificate.pem"
              .formatted(
                  TestTools.requireProgram("openssl"), DOMAIN, addressPrefix, prefix, prefix);
      try (var openssl =
          new CommandProcess(
              new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile()))) {
        openssl.waitForExit().assertSuccess();
      }
    }
    Files.writeString(
        directory.resolve("hosts"),
        "127.0.0.1 localhost\n%s1 night-coordinator-0.%s\n%1$s2 night-coordinator-1.%2$s\n"
            .formatted(addressPrefix, DOMAIN));
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream input = Files.newInputStream(directory.resolve("certificate.pem"))) {
      trusted.setCertificateEntry(
          "coordinator", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trusted);
    tlsContext = SSLContext.getInstance("TLS");
    tlsContext.init(null, factory.getTrustManagers(), null);
  }

  private Map<String, String> getHostsEnvironment() {
    return Map.of("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
  }

  /** Each volume is a directory of the pod, with only the secrets that the manifest lists. */
  private void startPod(JsonObject workload, String name, int hostNumber) throws IOException {
    JsonElement pod = getElement(workload, "spec.template.spec");
    Map<String, String> replacements = new LinkedHashMap<>();
    for (JsonElement mount : getList(pod, "containers.0.volumeMounts")) {
      Path volume =
          Files.createDirectories(directory.resolve(name).resolve(getText(mount, "name")));
      replacements.put("=" + getText(mount, "mountPath"), "=" + volume);
    }
    for (JsonElement item : getList(pod, "volumes.0.secret.items")) {
      Files.copy(
          directory.resolve(getText(item, "key")),
          directory
              .resolve(name)
              .resolve(getText(pod, "volumes.0.name"))
              .resolve(getText(item, "path")));
    }
    Map<String, String> fields =
        Map.of("metadata.name", name, "status.podIP", addressPrefix + hostNumber);
    for (JsonElement variable : getList(pod, "containers.0.env")) {
      replacements.put(
          "$(" + getText(variable, "name") + ")",
          fields.get(getText(variable, "valueFrom.fieldRef.fieldPath")));
    }
    List<String> arguments = new ArrayList<>();
    getList(pod, "containers.0.args").forEach(argument -> arguments.add(argument.getAsString()));
    replacements.forEach(
        (text, value) -> arguments.replaceAll(argument -> argument.replace(text, value)));
    podsByName.put(name, CommandProcess.startWithEnvironment(getHostsEnvironment(), arguments));
  }

  private int computeReplicaCount() {
    JsonObject scaler = chart.getManifest("ScaledObject");
    List<JsonElement> triggers = getList(scaler, "spec.triggers");
    int desiredCount =
        IntStream.range(0, triggers.size())
            .map(index -> {
              URI url = URI.create(getText(triggers.get(index), "metadata.url"));
              assertThat(url)
                  .hasHost("night-coordinator-%d.%s".formatted(index, DOMAIN))
                  .hasPort(8470);
              String location = getText(triggers.get(index), "metadata.valueLocation");
              return readUrl(index, url.getPath())
                  .map(body -> getElement(JsonParser.parseString(body), location).getAsInt())
                  .orElse(0);
            })
            .max()
            .orElseThrow();
    return Math.clamp(
        desiredCount,
        getElement(scaler, "spec.minReplicaCount").getAsInt(),
        getElement(scaler, "spec.maxReplicaCount").getAsInt());
  }

  private boolean isLeader(int index) {
    return readUrl(index, "/v1/scaling")
        .filter(body -> getElement(JsonParser.parseString(body), "is_leader").getAsBoolean())
        .isPresent();
  }

  private int countRemovableWorkers() {
    return getList(JsonParser.parseString(readUrl(1, "/v1/scaling").orElseThrow()), "removal_order")
        .size();
  }

  /** Returns nothing unless the coordinator with {@code index} answers with a success. */
  private Optional<String> readUrl(int index, String path) {
    String tokenKey =
        getText(chart.getManifest("TriggerAuthentication"), "spec.secretTargetRef.0.key");
    try {
      var connection =
          (HttpsURLConnection)
              URI.create("https://%s%d:8470%s".formatted(addressPrefix, index + 1, path))
                  .toURL()
                  .openConnection();
      connection.setSSLSocketFactory(tlsContext.getSocketFactory());
      connection.setRequestProperty(
          "Authorization", "Bearer " + LocalFiles.readSecret(directory.resolve(tokenKey)));
      try (InputStream body = connection.getInputStream()) {
        return Optional.of(new String(body.readAllBytes(), StandardCharsets.UTF_8));
      } finally {
        connection.disconnect();
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
