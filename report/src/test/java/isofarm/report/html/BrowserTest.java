package isofarm.report.html;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.openqa.selenium.By.cssSelector;

import isofarm.api.report.GroupStatus;
import isofarm.api.report.TargetFailureSummary;
import isofarm.config.Protocol;
import isofarm.report.Browsers;
import isofarm.report.Cases;
import isofarm.report.FakeSource;
import isofarm.report.ReportWriter;
import isofarm.report.ci.FailOn;
import isofarm.report.table.ReplayCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chromium.ChromiumDriver;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;

/** Opens written reports in headless Chromium. */
class BrowserTest {
  private static ChromeDriver browser;

  private final FakeSource source = new FakeSource();
  @TempDir private Path directory;

  @BeforeAll
  static void startBrowser() {
    browser = Browsers.startBrowser();
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void everyStepOfAMutedCaseFitsANarrowScreen() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.NEW, true);
    openReport();
    browser.findElement(By.linkText("a")).click();
    ChromiumDriver chromium = (ChromiumDriver) browser;
    chromium.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      assertThat(getTexts(".case .badge")).contains("muted");
      assertThat(browser.findElements(cssSelector(".event")))
          .hasSize(9)
          .allSatisfy(
              event -> assertThat(event.getRect().x + event.getRect().width).isLessThan(390));
    } finally {
      chromium.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void newGroupIsFirstAndLinksToItsCase() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.STILL_FAILING, false);
    source.publishCase(Cases.createCase("b", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    openReport();

    assertThat(getTexts("table[aria-label=Groups] tr:not(.detail) td:first-child"))
        .containsExactly("new", "still-failing");
    browser.findElement(By.linkText("b")).click();
    assertThat(getTexts("h3")).containsExactly("write-skew");
    assertThat(getTexts(".case header p"))
        .singleElement()
        .asString()
        .contains("write-skew (G2-item)");
    assertThat(getTexts(".timeline th")).containsExactly("Step", "Session 1", "Session 2");
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
  }

  @Test
  void hoveringOverEdgeHighlightsItsEvidence() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    openReport();

    new Actions(browser)
        .moveToElement(browser.findElement(By.xpath("//*[name()='text' and .='T1 read x = nil']")))
        .perform();
    await()
        .untilAsserted(
            () -> assertThat(getTexts(".event.active code")).containsExactly("GET x", "PUT x 2"));
    assertThat(getTexts("li.active")).hasSize(1);
  }

  @Test
  void copyButtonSelectsReplayCommand() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    openReport();

    browser.findElement(cssSelector("button.copy")).click();
    assertThat(browser.executeScript("return getSelection().toString()"))
        .isEqualTo("isofarm replay cases/a.json");
  }

  @Test
  void targetTextStaysTextAndNoResourceIsLoaded() throws Exception {
    String text = Cases.SPECIAL_TEXT;
    source.build = text;
    source.targetFailures.add(new TargetFailureSummary(0, text, 1, 7, "host", text));
    source.publishCase(
        Cases.createCase(
            "a",
            Cases.parseSteps(Cases.LOST_UPDATE.replace(" x", " <b/id=markup>")),
            Protocol.RESP,
            text),
        GroupStatus.NEW,
        false);
    openReport();

    assertThat(browser.findElements(By.id("markup"))).isEmpty();
    assertThat(getTexts(".event code")).contains("GET <b/id=markup>");
    assertThat(getTexts(".failures summary").get(0)).contains("</pre><b/id=markup>\\x1b[2J");
    assertThat(browser.executeScript("return performance.getEntriesByType('resource').length"))
        .isEqualTo(0L);
  }

  @Test
  void clusterPageListsLostWorkerFirstOf400() throws Exception {
    Path page =
        Files.writeString(
            directory.resolve("cluster.html"),
            new Pages(PageMode.STATIC).renderCluster(source.getStatus()));
    browser.get(page.toUri().toString());

    assertThat(browser.findElements(cssSelector(".workers span"))).hasSize(400);
    assertThat(getTexts("table[aria-label=Workers] tbody tr:first-child td"))
        .startsWith("worker-399", "lost");
  }

  private void openReport() throws Exception {
    new ReportWriter(
            source,
            directory,
            new ReplayCommand("isofarm", directory, null, false),
            List.of(FailOn.ANY))
        .downloadReport(FakeSource.CAMPAIGN_ID);
    browser.get(directory.resolve("index.html").toUri().toString());
  }

  private static List<String> getTexts(String selector) {
    return Browsers.getTexts(browser, selector);
  }
}
