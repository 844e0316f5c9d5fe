package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.id.RunId;
import dev.waybill.coordinator.access.UserInfo;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Cookie;

/** The web UI of two coordinators with TLS. */
class WebUiFailoverTest extends BrowserFixture {
  @TempDir Path directory;

  @AfterEach
  void deleteCookies() {
    browser.executeCdpCommand("Network.clearBrowserCookies", Map.of());
  }

  @Test
  void linksToTheNewLeaderAndEndsSignedOutAndRevokedSessions() throws IOException {
    try (var cluster = new TlsCluster(directory, directory, 2)) {
      URI leaderUrl = cluster.getUrl(0);
      URI standbyUrl = cluster.getUrl(1);
      WaybillClient client = cluster.createClient(TlsCluster.SECRET);
      CommandProcess leader = cluster.startCoordinator(0);
      // Without workers, only a statement that fails before planning can end.
      List<RunInfo> runs =
          IntStream.range(0, 205)
              .mapToObj(index ->
                  client.submitRun(
                      TestRuns.createRequest(
                          "night" + index, "only: -- depends_on: absent\nSELECT 1")))
              .toList();
      try (var _ = cluster.startCoordinator(1)) {
        Polling.waitUntil(
            "the leader sees the standby",
            () -> !client.getClusterInfo().status().otherCoordinatorUrls().isEmpty());
        signIn(standbyUrl, TlsCluster.SECRET, "is a standby");
        signIn(leaderUrl, TlsCluster.SECRET, "the last 200 finished runs");
        assertThat(browser.manage().getCookies()).hasSize(2).allMatch(Cookie::isSecure);
        findElement("#sign-out").click();
        waitForText("Client secret");
        signIn(leaderUrl, TlsCluster.SECRET, "1–100 of 200");
        browser.get(leaderUrl + "/#runs/" + runs.getFirst().submissionId());
        waitForText("night0 FAILED");
        browser.get(leaderUrl + "/#runs/night1");
        waitForText("night1 FAILED");
        assertThat(client.listSubmissions(new RunId("night0")))
            .map(RunInfo::submissionId)
            .containsExactly(runs.getFirst().submissionId());

        leader.getHandle().destroyForcibly();
        client.getAccess().putUser("analyst", List.of());
        waitForText("unreachable");
        browser.findElement(By.linkText(standbyUrl.toString())).click();
        waitForText("Client secret");

        UserInfo.Token token = client.getAccess().createToken("analyst", null);
        signIn(standbyUrl, token.secret(), "No rows");
        client.getAccess().revokeToken("analyst", token.tokenId());
        waitForText("Client secret");

        signIn(standbyUrl, TlsCluster.SECRET, "night204");
        browser.findElement(By.linkText("Events")).click();
        waitForText(leaderUrl + " became the leader", standbyUrl + " became the leader");
      }
    }
  }

  @Test
  void signsATokenOutOnAFormerLeaderThatWasPaused() throws IOException {
    try (var cluster = new TlsCluster(directory, directory, 2)) {
      long formerLeaderPid = cluster.startCoordinator(0).getHandle().pid();
      WaybillClient client = cluster.createClient(TlsCluster.SECRET);
      client.getAccess().putUser("traveler", List.of());
      String token = client.getAccess().createToken("traveler", null).secret();
      signIn(cluster.getUrl(0), token, "Running queries");
      cluster.startCoordinator(1);
      ProcessCluster.sendSignal("STOP", formerLeaderPid);
      client.listRuns();
      ProcessCluster.sendSignal("CONT", formerLeaderPid);
      signIn(cluster.getUrl(1), token, "Running queries");

      browser.get(cluster.getUrl(0).toString());
      assertThat(browser.getTitle()).isEqualTo("Waybill");
      waitForText("is a standby. The leader is " + cluster.getUrl(1));
      findElement("#sign-out").click();
      waitForText("Client secret");

      browser.get(cluster.getUrl(1).toString());
      waitForText("Client secret");
    }
  }

  private static void signIn(URI url, String credential, String expectedText) {
    browser.get(url.toString());
    submitSecret(credential);
    waitForText(expectedText);
  }
}
