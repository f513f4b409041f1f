package isofarm.report.html;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.openqa.selenium.By.cssSelector;

import isofarm.api.report.GroupStatus;
import isofarm.api.report.TargetFailureSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Verdict;
import isofarm.config.ConsistencyModel;
import isofarm.config.Protocol;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.report.Browsers;
import isofarm.report.Cases;
import isofarm.report.FakeSource;
import isofarm.report.ReportWriter;
import isofarm.report.table.ReplayCommand;
import isofarm.verdict.FailOn;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
  void everyStepOfAMutedCaseFitsANarrowScreenAndNamesItsNode() throws Exception {
    List<Step> steps = new ArrayList<>(Cases.parseSteps(Cases.LOST_UPDATE));
    steps.add(0, new Step(1, new Action.Connect(3), Reply.OK, 0));
    source.publishCase(
        Cases.createCase("a", steps, Protocol.RESP, "build-1"), GroupStatus.NEW, true);
    openReport();
    browser.findElement(By.linkText("a")).click();
    ChromiumDriver chromium = (ChromiumDriver) browser;
    chromium.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      assertThat(getTexts(".case .badge")).contains("muted");
      assertThat(
              browser.executeScript(
                  "return getComputedStyle(document.querySelector('.event'), '::before').content"))
          .asString()
          .contains("S1, node 3");
      assertThat(browser.findElements(cssSelector(".event")))
          .hasSize(10)
          .allSatisfy(
              event -> assertThat(event.getRect().x + event.getRect().width).isLessThan(390));
    } finally {
      chromium.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void groupsTableFitsANarrowScreen() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.NEW, false);
    openReport();
    ChromiumDriver chromium = (ChromiumDriver) browser;
    chromium.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      assertThat(browser.findElements(cssSelector("table[aria-label=Groups] :is(td, a)")))
          .isNotEmpty()
          .allSatisfy(cell -> assertThat(cell.getRect().x + cell.getRect().width).isLessThan(390));
    } finally {
      chromium.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  /** The ratio and its minimum are those of WCAG 2.1, success criterion 1.4.3. */
  @Test
  void greyBadgeHasSufficientContrast() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.NEW, true);
    openReport();

    Object ratio =
        browser.executeScript(
            """
            const style = getComputedStyle(document.querySelector(".badge.muted"));
            const [text, fill] = [style.color, style.backgroundColor].map((color) => {
              const [r, g, b] = color.match(/[0-9]+/g).map((value) => ((value / 255 + 0.055) / 1.055) ** 2.4);
              return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
            });
            return Math.max(text / fill, fill / text);
            """);

    assertThat((Double) ratio).isGreaterThanOrEqualTo(4.5);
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
  void realTimeEdgeHighlightsTheCommitAndTheLaterBegin() throws Exception {
    String staleRead =
        """
        1 BEGIN serializable
        1 PUT x 1
        1 COMMIT
        2 BEGIN serializable
        2 GET x -> nil
        2 COMMIT
        """;
    source.publishCase(
        Cases.createCase(
            "a",
            Cases.parseSteps(staleRead),
            Protocol.RESP,
            "build-1",
            ConsistencyModel.STRICT_SERIALIZABLE),
        GroupStatus.NEW,
        false);
    openReport();
    browser.findElement(cssSelector("li[data-edge='0']")).click();

    await()
        .untilAsserted(
            () -> assertThat(getTexts(".event.active code")).containsExactly("COMMIT", "BEGIN"));
    browser.findElement(cssSelector(".glossary summary")).click();
    assertThat(getTexts(".glossary dt")).contains("kill, start", "stall, heal, reset");
  }

  @Test
  void introducedGroupIsFirstAndShowsBothReplies() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.NEW, false);
    Step aborted = new Step(2, Request.COMMIT, new Reply.Failure("ABORTED conflict"), 0);
    source.baseline =
        new BaselineResult(
            "main", Verdict.ABSENT, "none failed", new BaselineResult.Difference(7, aborted));
    source.publishCase(Cases.createCase("b", Cases.WRITE_SKEW), GroupStatus.REGRESSED, false);
    openReport();

    assertThat(getTexts("#groups tr:not(.detail) td:first-child"))
        .containsExactly("introduced, regressed", "new");
    assertThat(getTexts("#b .remarks dd")).endsWith("step 8: COMMIT", "OK", "ABORTED conflict");
  }

  @Test
  void unreducedFindingsAndEarlierFixesAreNotListedAsGroups() throws Exception {
    source.isProvisional = true;
    source.isFixedEarlier = true;
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.NEW, false);
    source.addPendingGroup(Cases.createCase("b", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    source.addRetest(Cases.createCase("c", Cases.WRITE_SKEW), GroupStatus.FIXED, null);
    openReport();
    browser.findElement(cssSelector("#fixed-earlier summary")).click();

    assertThat(getTexts("h2")).startsWith("Groups (1)", "Pending findings (1)");
    assertThat(getTexts(".tiles dd")).startsWith("1", "1");
    assertThat(getTexts("#pending a")).containsExactly("group-b", "b");
    assertThat(getTexts("#fixed-earlier .note")).contains("fixed in build-2 (c2)");
    assertThat(getTexts(".verdict").get(0)).doesNotContain("Fixed");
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
