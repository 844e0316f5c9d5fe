package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.TestRuns;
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
  private static UiServer server;
  private static WaybillClient administrator;

  @BeforeAll
  static void startServer() {
    server = new UiServer(directory);
    administrator = server.createClient(UiServer.SECRET);
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void cancelsTheRunThatItShowedBeforeAnotherUserTookItsRunId() {
    RunInfo shown = submitRun(addUser("first"), "shared", "only: SELECT 1");
    openPage(UiServer.SECRET, "runs/shared", "shared RUNNING");
    RunInfo other = submitRun(addUser("second"), "shared", "only: SELECT 2");
    refreshPage();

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
        .parallel()
        .forEach(index ->
            administrator.submitRun(TestRuns.createRequest("night" + index, FAILING_STATEMENT)));

    openPage(token, "runs", "Running queries");

    assertThat(findElement("main").getText()).contains("monthly", "Open an older one");
  }

  @Test
  void sendsARefusedRequestOnce() {
    openPage(addUser("curious"), "audit", "lacks the ADMIN right");

    assertThat(isRefreshScheduled()).isFalse();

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
    submitRun(UiServer.SECRET, "50% done", FAILING_STATEMENT);
    submitRun(UiServer.SECRET, "later", FAILING_STATEMENT);

    openPage(UiServer.SECRET, "runs/" + path, expectedText);
    refreshPage();

    assertThat(getPageText()).contains(expectedText);
  }

  @Test
  void namesTheLoadTimeOfAStaleHistory() {
    openPage(UiServer.SECRET, "history", "The finished queries");
    browser.executeScript(
        "window.Date = class extends Date { constructor(...values) { super(...(values.length ? values : [4e12])); } }");
    refreshPage();

    browser.executeScript("window.fetch = () => Promise.reject(new Error('offline'))");

    waitForText("The data below is stale");
    assertThat(findElement("#notice").getText()).doesNotContain("/2096");
  }

  /** A session that ends between the requests for the page and its modules has this effect. */
  @Test
  void opensTheSignInPageIfAModuleIsRefused() {
    openPage(UiServer.SECRET, "workers", "Running queries");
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
    refreshPage();
    browser.executeScript("sendDeletion()");

    waitForText("Client secret");
    assertThat(browser.manage().getCookieNamed("waybill_session_" + server.url.getPort())).isNull();
  }

  private static String addUser(String name) {
    administrator.getAccess().putUser(name, List.of());
    return administrator.getAccess().createToken(name, null).secret();
  }

  private static RunInfo submitRun(String credential, String runId, String statement) {
    return server.createClient(credential).submitRun(TestRuns.createRequest(runId, statement));
  }

  private static void openPage(String credential, String path, String expectedText) {
    browser.get("about:blank");
    browser.get(server.url + "/signin.html#" + path);
    submitSecret(credential);
    waitForText("Sign out", expectedText);
  }
}
