package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.Polling;
import dev.waybill.testing.TestPorts;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/**
 * A headless Chromium that can reach only the loopback address. The timers of its pages fire only
 * when a test waits, so a page never changes between two steps, and no test waits for a timer.
 */
abstract class BrowserFixture {
  static final int REFRESH_INTERVAL_MILLIS = 1000;
  static final int STALE_TIMEOUT_MILLIS = 3000;

  private static final String MANUAL_TIMERS =
      """
      {
        const timers = new Map();
        let timerCount = 0;
        window.setTimeout = (callback, delay) => timers.set(++timerCount, {callback, delay}) && timerCount;
        window.clearTimeout = id => timers.delete(id);
        window.listTimers = maxDelay => [...timers].filter(([, {delay}]) => delay > 0 && delay <= maxDelay);
        window.fireTimers = maxDelay =>
          listTimers(maxDelay).filter(([id]) => timers.delete(id)).map(([, {callback}]) => callback()).length;
      }
      """;

  static ChromeDriver browser;

  @BeforeAll
  static void startBrowser() {
    var options =
        new ChromeOptions()
            .setBinary(TestTools.requireProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,900",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingPort(TestPorts.allocatePort())
                .usingDriverExecutable(TestTools.requireProgram("chromedriver").toFile())
                .build(),
            options);
    browser.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument", Map.of("source", MANUAL_TIMERS));
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  static void submitSecret(String secret) {
    findElement("#secret").sendKeys(secret + "\n");
  }

  static void confirmCancellation(String buttonSelector) {
    findElement(buttonSelector).click();
    browser.switchTo().alert().accept();
  }

  static WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  static List<String> listRowKeys() {
    var keys =
        (List<?>)
            browser.executeScript(
                "return [...document.querySelectorAll('tbody tr')].map(row => row.dataset.key)");
    return keys.stream().map(String::valueOf).toList();
  }

  static void waitForText(String... expectedTexts) {
    try {
      waitUntil(
          "the page shows " + List.of(expectedTexts),
          () -> Arrays.stream(expectedTexts).allMatch(getPageText()::contains));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; its text is: " + getPageText(), e);
    }
  }

  /** Refreshes the page until {@code condition} holds. */
  static void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, REFRESH_INTERVAL_MILLIS, condition);
  }

  /** Fires the timers of at most {@code maxDelayMillis} until {@code condition} holds. */
  static void waitUntil(String description, int maxDelayMillis, BooleanSupplier condition) {
    Polling.waitUntil(
        description,
        () -> {
          if (condition.getAsBoolean()) {
            return true;
          }
          evaluateExpression("fireTimers(%d)".formatted(maxDelayMillis));
          return false;
        });
  }

  /** Runs one whole refresh that starts after this call. */
  static void refreshPage() {
    Polling.waitUntil("the previous refresh ends", BrowserFixture::isRefreshScheduled);
    browser.executeScript("fireTimers(arguments[0])", REFRESH_INTERVAL_MILLIS);
    Polling.waitUntil("the refresh ends", BrowserFixture::isRefreshScheduled);
  }

  static boolean isRefreshScheduled() {
    return (Boolean)
        browser.executeScript(
            "return listTimers(arguments[0]).length > 0", REFRESH_INTERVAL_MILLIS);
  }

  static String getPageText() {
    return evaluateExpression("document.body?.innerText");
  }

  /** Returns the error instead of the value if a navigation interrupts the script. */
  private static String evaluateExpression(String expression) {
    try {
      return String.valueOf(browser.executeScript("return " + expression));
    } catch (WebDriverException e) {
      return e.getRawMessage();
    }
  }

  static void verifyPage(String screenshotName, String... expectedTexts) throws IOException {
    waitForText(expectedTexts);
    assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();
    assertThat(browser.getTitle()).isEqualTo("Waybill");
    Files.write(
        Path.of("target", "ui-" + screenshotName + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }
}
