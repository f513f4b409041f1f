package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.openqa.selenium.By.cssSelector;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.coordinator.setup.ClusterConfig;
import isofarm.coordinator.setup.ClusterDirectory;
import isofarm.coordinator.setup.Role;
import isofarm.history.finding.Cause;
import isofarm.report.Browsers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;

/** Uses the dashboard of three replicas in Chromium, over TLS. */
class DashboardBrowserTest {
  private static final String CAMPAIGN_PATH = "campaigns/release%2Fc++%20branch";

  private TestCluster cluster;
  private ChromeDriver browser;
  private String campaignId;
  private String leaderId;
  private String followerId;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    browser = Browsers.startBrowser();
    cluster = new TestCluster(directory, 3, /* usesTls= */ true);
    campaignId = submitCampaign();
    leaderId = cluster.findLeaderId();
    followerId = leaderId.equals("r1") ? "r2" : "r1";
  }

  @AfterEach
  void stopCluster() {
    if (browser != null) {
      browser.quit();
      cluster.close();
    }
  }

  @Test
  void triageLoginEditsGroupsThroughAFollower() throws Exception {
    String firstCase = cluster.publishCase(campaignId);
    String secondCase = uploadVariant();
    publishVariant();
    logIn(Role.TRIAGE, CAMPAIGN_PATH + "/");
    browser.findElement(By.linkText("g1")).click();

    browser.findElement(cssSelector("input[value=" + secondCase + "]")).click();
    submitForm("split");
    assertThat(listGroups())
        .extracting(GroupSummary::caseIds)
        .containsExactly(List.of(firstCase), List.of(secondCase));

    browser.findElement(By.id("note")).sendKeys("<b>see</b> https://tracker.example/42.\nsecond");
    submitForm("annotate");
    browser.findElement(cssSelector("option[value=g1]")).click();
    submitForm("merge");
    openPage(followerId, CAMPAIGN_PATH + "/groups/g2.html");
    assertThat(browser.getCurrentUrl()).endsWith("/groups/g1.html");
    submitForm("mute");
    assertThat(listGroups()).singleElement().matches(GroupSummary::muted);

    browser.findElement(By.linkText("release/c++ branch")).click();
    waitUntil(
        () -> {
          assertThat(getTexts(".detail .note"))
              .containsExactly("<b>see</b> https://tracker.example/42.\nsecond");
          var link = browser.findElement(cssSelector(".detail a"));
          assertThat(link.getDomAttribute("href")).isEqualTo("https://tracker.example/42");
          assertThat(link.getRect().x + link.getRect().width).isLessThan(640);
        });
    openPage(followerId, CAMPAIGN_PATH + "/pages/" + firstCase + ".html");
    assertThat(getTexts(".case .badge")).contains("muted");
  }

  @Test
  void readLoginOtherOriginAndLogoutCannotEdit() throws Exception {
    cluster.publishCase(campaignId);
    String groupPage = CAMPAIGN_PATH + "/groups/g1.html";
    logIn(Role.READ, groupPage);
    assertThat(getTexts("main button")).isEmpty();
    postMute(browser.getCurrentUrl());
    waitUntil(() -> assertThat(getTexts("[role=alert]").get(0)).contains("triage token"));

    openPage(followerId, groupPage);
    clickAndAwaitPage("button[value=logout]");
    assertThat(browser.manage().getCookies()).isEmpty();

    // Another port of the host is the same site, so the browser sends the cookie.
    logIn(Role.TRIAGE, groupPage);
    String url = browser.getCurrentUrl();
    openPage(leaderId, "../health/live");
    postMute(url);
    waitUntil(() -> assertThat(getTexts("[role=alert]").get(0)).contains("not sent by"));
    assertThat(listGroups()).singleElement().matches(group -> !group.muted());
  }

  @Test
  void pagesFollowTheClusterAndStateTheirAge() throws Exception {
    logIn(Role.READ, "");
    String states = "table[aria-label=Replicas] .badge";
    waitUntil(() -> assertThat(getTexts(states)).containsOnly("leader", "follower"));

    cluster.stopReplica(leaderId);
    waitUntil(() -> assertThat(getTexts(states)).contains("leader", "unreachable"));
    assertThat(getTexts("#age").get(0)).containsPattern("Updated \\d+ s ago");

    cluster.stopReplica(followerId);
    waitUntil(() -> assertThat(getTexts(".stale #age").get(0)).contains("does not answer"));
  }

  @Test
  void updateKeepsAnUnsavedNote() throws Exception {
    cluster.publishCase(campaignId);
    logIn(Role.TRIAGE, CAMPAIGN_PATH + "/groups/g1.html");
    browser.findElement(By.id("note")).sendKeys("draft");

    cluster.admin.editGroup("g1", new GroupEdit.Annotate("other"));

    waitUntil(() -> assertThat(getTexts(".note")).containsExactly("other"));
    assertThat(browser.findElement(By.id("note")).getDomProperty("value")).isEqualTo("draft");
  }

  @Test
  void linksSurvivePublicationTheNextNightAndConcurrentRequests() throws Exception {
    String id = uploadVariant();
    logIn(Role.READ, CAMPAIGN_PATH + "/pending/" + id + ".html");
    publishVariant();
    waitUntil(() -> assertThat(getTexts(".case .badge")).contains("confirmed"));

    cluster.admin.cancelCampaign(campaignId);
    String nextId = submitCampaign();
    openPage(followerId, CAMPAIGN_PATH + "/pages/" + id + ".html");
    assertThat(browser.findElements(By.id(id))).hasSize(1);

    openPage(followerId, CAMPAIGN_PATH);
    assertThat(browser.getCurrentUrl()).endsWith("/campaigns/" + nextId + "/");
    assertThat(cluster.requestPagesConcurrently(browser.getCurrentUrl(), 24))
        .isEqualTo(Collections.nCopies(24, 200));

    openPage(followerId, "campaigns/unknown/");
    assertThat(getTexts("[role=alert]").get(0)).contains("unknown");
  }

  private String submitCampaign() throws Exception {
    ObjectNode campaign = Json.MAPPER.valueToTree(Samples.createCampaign(Duration.ofHours(1)));
    return cluster.submitCampaign(
        Json.MAPPER.treeToValue(campaign.put("name", "release/c++ branch"), Campaign.class));
  }

  private String uploadVariant() throws InterruptedException {
    return cluster.worker.uploadFinding(
        campaignId, Samples.createUpload("variant", 2, Samples.createLostUpdate(10)));
  }

  private void publishVariant() throws InterruptedException {
    Cause cause = new Cause(Samples.CAUSE.key(), "variant", Samples.CAUSE.title(), "Description.");
    cluster.reportResult(
        cluster.leaseTask(), new TaskResult.Reduced(Samples.createLostUpdate(2), cause));
    var shrunk = Samples.createShrunk(Samples.createLostUpdate(0), 20).shrunkCase();
    cluster.reportResult(cluster.leaseTask(), new TaskResult.Shrunk(shrunk, cause, null, null));
  }

  private void logIn(Role role, String path) throws Exception {
    openPage(followerId, path);
    String token = ClusterDirectory.readToken(cluster.directory.getTokenFile(role));
    browser.findElement(By.id("token")).sendKeys(token);
    clickAndAwaitPage("main button");
  }

  private void openPage(String replicaId, String path) throws Exception {
    ClusterConfig config = cluster.directory.readConfig();
    browser.get(config.formatEndpoint(config.getMember(replicaId)) + "/dashboard/" + path);
  }

  private void submitForm(String command) {
    browser.executeScript("window.previousCount = submissionCount");
    browser.findElement(cssSelector("button[value=" + command + "]")).click();
    if (command.equals("merge")) {
      browser.switchTo().alert().accept();
    }
    waitUntil(
        () ->
            assertThat(browser.executeScript("return window.previousCount === submissionCount"))
                .isEqualTo(false));
  }

  private void clickAndAwaitPage(String selector) {
    browser.executeScript("window.isOld = true");
    browser.findElement(cssSelector(selector)).click();
    waitUntil(
        () ->
            assertThat(
                    browser.executeScript(
                        "return !window.isOld && document.readyState === 'complete'"))
                .isEqualTo(true));
  }

  /** Submits a form that the current page does not offer. */
  private void postMute(String url) {
    browser.executeScript(
        """
        const form = document.body.appendChild(document.createElement("form"));
        form.innerHTML = '<input name="command" value="mute">';
        Object.assign(form, { method: "post", action: arguments[0] }).submit();
        """,
        url);
  }

  private List<GroupSummary> listGroups() throws InterruptedException {
    return cluster.admin.getReport(campaignId).groups();
  }

  private List<String> getTexts(String selector) {
    return Browsers.getTexts(browser, selector);
  }

  /** An update of the page can remove an element between two calls. */
  private static void waitUntil(ThrowingRunnable assertion) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsMatching(
            e -> e instanceof WebDriverException || e instanceof IndexOutOfBoundsException)
        .untilAsserted(assertion);
  }
}
