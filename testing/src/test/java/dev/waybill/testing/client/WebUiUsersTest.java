package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The web UI with several users. Without workers, a run stays unfinished unless it fails early. */
class WebUiUsersTest extends BrowserFixture {
  private static final String FAILING_STATEMENT = "only: -- depends_on: absent\nSELECT 1";

  @TempDir static Path directory;
  private static TlsCluster cluster;
  private static WaybillClient administrator;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TlsCluster(directory, directory, 1);
    administrator = cluster.createClient(TlsCluster.SECRET);
    cluster.startCoordinator(0);
    administrator.listRuns();
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void cancelsTheRunThatItShowedBeforeAnotherUserTookItsRunId() {
    RunInfo shown = submitRun(addUser("first"), "shared", "only: SELECT 1");
    openPage(TlsCluster.SECRET, "runs/shared", "shared RUNNING");
    RunInfo other = submitRun(addUser("second"), "shared", "only: SELECT 2");
    waitForRefreshes();

    confirmCancellation(".heading button");

    waitForText("shared CANCELED");
    assertThat(administrator.getRun(shown.submissionId()).state()).isEqualTo(QueryState.CANCELED);
    assertThat(administrator.getRun(other.submissionId()).state()).isEqualTo(QueryState.RUNNING);
    browser.navigate().refresh();
    waitForText("Several users have the run id shared");
  }

  @Test
  void listsAUsersRunAfterManyRunsOfOthers() {
    String token = addUser("rare");
    submitRun(token, "monthly", FAILING_STATEMENT);
    IntStream.range(0, 205)
        .forEach(index ->
            administrator.submitRun(TestRuns.createRequest("night" + index, FAILING_STATEMENT)));

    openPage(token, "runs", "Running queries");

    assertThat(findElement("main").getText()).contains("monthly", "Open an older one");
  }

  @Test
  void sendsARefusedRequestOnce() {
    openPage(addUser("curious"), "audit", "lacks the ADMIN right");

    // Timers fire in order, so a scheduled refresh would precede this one.
    browser.executeAsyncScript("setTimeout(arguments[0], 2500)");

    assertThat(administrator.getAccess().streamAuditEvents())
        .filteredOn(event -> event.principal().name().equals("curious"))
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "50% done, 50% done FAILED",
    "later?baseline=50% done, Baseline: 50% done",
    "a b, Run a b does not exist"
  })
  void resolvesTypedRunIds(String path, String expectedText) {
    submitRun(TlsCluster.SECRET, "50% done", FAILING_STATEMENT);
    submitRun(TlsCluster.SECRET, "later", FAILING_STATEMENT);

    openPage(TlsCluster.SECRET, "runs/" + path, "Waybill");
    waitForRefreshes();

    assertThat(findElement("body").getText()).contains(expectedText);
  }

  @Test
  void namesTheLoadTimeOfAStaleHistory() {
    openPage(TlsCluster.SECRET, "history", "The finished queries");
    browser.executeScript(
        "window.Date = class extends Date { constructor(...values) { super(...(values.length ? values : [4e12])); } }");
    waitForRefreshes();

    browser.executeScript("window.fetch = () => Promise.reject(new Error('offline'))");

    waitForText("The data below is stale");
    assertThat(findElement("#notice").getText()).doesNotContain("/2096");
  }

  /** Uses its own cluster: with a standby, a leader without workers resigns while queries wait. */
  @Test
  void signsATokenOutOnAFormerLeader(@TempDir Path pairDirectory) throws IOException {
    try (var pair = new TlsCluster(pairDirectory, pairDirectory, 2)) {
      long formerLeaderPid = pair.startCoordinator(0).getHandle().pid();
      WaybillClient client = pair.createClient(TlsCluster.SECRET);
      String token = addUser(client, "traveler");
      openPage(pair.getUrl(0), token, "runs", "Running queries");
      pair.startCoordinator(1);
      ProcessCluster.sendSignal("STOP", formerLeaderPid);
      client.listRuns();
      ProcessCluster.sendSignal("CONT", formerLeaderPid);
      openPage(pair.getUrl(1), token, "runs", "Running queries");

      browser.get(pair.getUrl(0).toString());
      assertThat(browser.getTitle()).isEqualTo("Waybill");
      waitForText("is a standby. The leader is " + pair.getUrl(1));
      findElement("#sign-out").click();
      waitForText("Client secret");

      browser.get(pair.getUrl(1).toString());
      waitForText("Client secret");
    }
  }

  /** A session that ends between the requests for the page and its modules has this effect. */
  @Test
  void opensTheSignInPageIfAModuleIsRefused() {
    openPage(TlsCluster.SECRET, "workers", "Running queries");
    browser.executeCdpCommand("Network.enable", Map.of());
    browser.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of("*/table.js")));
    try {
      browser.navigate().refresh();

      waitForText("Client secret");
      assertThat(browser.getCurrentUrl()).endsWith("/signin.html#workers");
    } finally {
      browser.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
    }
  }

  @Test
  void keepsThePageUntilItsSignOutIsAnswered() {
    openPage(addUser("delayed"), "runs", "Running queries");
    browser.executeScript(
        """
        const sendRequest = window.fetch;
        window.fetch = (url, options) => options.method === "DELETE"
          ? new Promise(resolve => window.sendDeletion = () => resolve(sendRequest(url, options)))
          : sendRequest(url, options);
        """);

    findElement("#sign-out").click();
    waitForRefreshes();
    browser.executeScript("sendDeletion()");

    waitForText("Client secret");
    assertThat(browser.manage().getCookieNamed("waybill_session_" + cluster.getUrl(0).getPort()))
        .isNull();
  }

  private static String addUser(String name) {
    return addUser(administrator, name);
  }

  private static String addUser(WaybillClient client, String name) {
    client.getAccess().putUser(name, List.of());
    return client.getAccess().createToken(name, null).secret();
  }

  private static RunInfo submitRun(String credential, String runId, String statement) {
    return cluster.createClient(credential).submitRun(TestRuns.createRequest(runId, statement));
  }

  private static void openPage(String credential, String path, String expectedText) {
    openPage(cluster.getUrl(0), credential, path, expectedText);
  }

  private static void openPage(URI url, String credential, String path, String expectedText) {
    browser.get("about:blank");
    browser.get(url + "/signin.html#" + path);
    submitSecret(credential);
    waitForText("Sign out", expectedText);
  }

  /** Waits until a refresh that starts after this call has ended. */
  private static void waitForRefreshes() {
    browser.executeScript("performance.clearResourceTimings()");
    Polling.waitUntil(
        "the page is refreshed",
        () ->
            (Boolean)
                browser.executeScript(
                    "return performance.getEntriesByName(location.origin + '/v1/cluster').length > 2"));
  }
}
