package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.Polling;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium that can reach only the loopback address. */
abstract class BrowserFixture {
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
                .usingDriverExecutable(TestTools.requireProgram("chromedriver").toFile())
                .build(),
            options);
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
      Polling.waitUntil(
          "the page shows " + List.of(expectedTexts),
          () -> Arrays.stream(expectedTexts).allMatch(getPageText()::contains));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; its text is: " + getPageText(), e);
    }
  }

  private static String getPageText() {
    return String.valueOf(browser.executeScript("return document.body?.innerText"));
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
