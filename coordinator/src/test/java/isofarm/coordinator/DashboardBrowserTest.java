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
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Cookie;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;

/**
 * Uses the dashboard of three replicas in Chromium, over TLS. Each test has its own campaign name.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DashboardBrowserTest {
  private static TestCluster cluster;
  private static ChromeDriver browser;
  private static int testCount;

  private String campaignPath;
  private String campaignId;
  private String leaderId;
  private String followerId;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    browser = Browsers.startBrowser();
    cluster = new TestCluster(directory, 3, /* usesTls= */ true);
  }

  @AfterAll
  static void stopCluster() {
    if (browser != null) {
      browser.quit();
      cluster.close();
    }
  }

  @BeforeEach
  void startCampaign() throws Exception {
    browser.executeCdpCommand("Network.clearBrowserCookies", Map.of());
    browser.get("about:blank");
    if (testCount++ > 0) {
      cluster.admin.cancelCampaign(cluster.admin.listCampaigns().get(0).id());
    }
    campaignPath = "campaigns/release%2Fc++%20branch" + testCount;
    campaignId = submitCampaign();
    leaderId = cluster.findLeaderId();
    followerId = leaderId.equals("r1") ? "r2" : "r1";
  }

  @Test
  void triageLoginEditsGroupsThroughAFollower() throws Exception {
    String firstCase = cluster.publishCase(campaignId);
    String secondCase = uploadVariant();
    publishVariant();
    logIn(Role.TRIAGE, campaignPath + "/");
    String groupId = listGroups().get(0).id();
    browser.findElement(By.linkText(groupId)).click();

    browser.findElement(cssSelector("input[value=" + secondCase + "]")).click();
    submitForm("split");
    assertThat(listGroups())
        .extracting(GroupSummary::caseIds)
        .containsExactly(List.of(firstCase), List.of(secondCase));

    browser.findElement(By.id("note")).sendKeys("<b>see</b> https://tracker.example/42.\nsecond");
    submitForm("annotate");
    browser.findElement(cssSelector("option[value=" + groupId + "]")).click();
    browser.findElement(cssSelector("button[value=merge]")).click();
    browser.switchTo().alert().dismiss();
    assertThat(listGroups()).hasSize(2);
    String splitPage = getGroupPage(1);
    submitForm("merge");
    openPage(followerId, splitPage);
    assertThat(browser.getCurrentUrl()).endsWith("/groups/" + groupId + ".html");
    submitForm("mute");
    assertThat(listGroups()).singleElement().matches(GroupSummary::muted);

    browser.findElement(By.linkText("release/c++ branch" + testCount)).click();
    waitUntil(
        () -> {
          assertThat(getTexts(".detail .note"))
              .containsExactly("<b>see</b> https://tracker.example/42.\nsecond");
          var link = browser.findElement(cssSelector(".detail a"));
          assertThat(link.getDomAttribute("href")).isEqualTo("https://tracker.example/42");
          assertThat(link.getRect().x + link.getRect().width).isLessThan(640);
        });
    openPage(followerId, campaignPath + "/pages/" + firstCase + ".html");
    assertThat(getTexts(".case .badge")).contains("muted");
  }

  @Test
  void readLoginOtherOriginAndLogoutCannotEdit() throws Exception {
    cluster.publishCase(campaignId);
    String groupPage = getGroupPage(0);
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

  /** Runs last, because it leaves the cluster without a quorum. */
  @Test
  @Order(Integer.MAX_VALUE)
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
  void logoutWithoutALeaderRemovesTheCookieAndSaysWhatRemains() throws Exception {
    logIn(Role.READ, "");
    List<String> otherIds =
        Stream.of("r1", "r2", "r3").filter(id -> !id.equals(followerId)).toList();
    for (String id : otherIds) {
      cluster.stopReplica(id);
    }
    try {
      clickAndAwaitPage("button[value=logout]");

      assertThat(getTexts("[role=alert]").get(0)).contains("logged out", "no leader");
      assertThat(browser.manage().getCookies()).isEmpty();
    } finally {
      for (String id : otherIds) {
        cluster.startReplica(id);
      }
      cluster.awaitOpenReplicas();
    }
  }

  @Test
  void endedSessionIsNamedAndKeepsTheUnsavedNote() throws Exception {
    cluster.publishCase(campaignId);
    logIn(Role.TRIAGE, getGroupPage(0));
    browser.findElement(By.id("note")).sendKeys("draft");

    browser.manage().deleteAllCookies();

    waitUntil(() -> assertThat(getTexts(".stale #age").get(0)).contains("session has ended"));
    assertThat(browser.findElement(By.id("note")).getDomProperty("value")).isEqualTo("draft");
  }

  @Test
  void secondClickOfADoubleClickDoesNotUnmute() throws Exception {
    cluster.publishCase(campaignId);
    logIn(Role.TRIAGE, getGroupPage(0));
    submitForm("mute");

    Object isSubmitted =
        browser.executeScript(
            """
            return document.querySelector("button[value=unmute]").dispatchEvent(
              new MouseEvent("click", { detail: 2, bubbles: true, cancelable: true }));
            """);

    assertThat(isSubmitted).isEqualTo(false);
    assertThat(listGroups()).singleElement().matches(GroupSummary::muted);
  }

  @Test
  void caseListIsUpdatedAfterASelection() throws Exception {
    cluster.publishCase(campaignId);
    String secondCase = uploadVariant();
    publishVariant();
    logIn(Role.TRIAGE, getGroupPage(0));
    browser.findElement(cssSelector("input[value=" + secondCase + "]")).click();

    cluster.admin.editGroup(
        listGroups().get(0).id(),
        new GroupEdit.Split(
            listGroups().get(0).caseIds().stream().filter(id -> !id.equals(secondCase)).toList()));

    waitUntil(
        () -> assertThat(getTexts(".members li")).singleElement().asString().contains(secondCase));
  }

  @Test
  void cookieIsRefusedByEveryReplicaAfterItsLogout() throws Exception {
    cluster.publishCase(campaignId);
    logIn(Role.TRIAGE, getGroupPage(0));
    Cookie cookie = browser.manage().getCookieNamed("isofarm_session");
    clickAndAwaitPage("button[value=logout]");
    browser.manage().addCookie(cookie);

    for (String replicaId : List.of(followerId, leaderId)) {
      openPage(replicaId, getGroupPage(0));
      assertThat(browser.manage().getCookies()).containsExactly(cookie);
      assertThat(browser.findElements(By.id("token"))).hasSize(1);
      postMute(browser.getCurrentUrl());
      waitUntil(() -> assertThat(getTexts("[role=alert]").get(0)).contains("triage token"));
    }
    assertThat(listGroups()).noneMatch(GroupSummary::muted);
  }

  @Test
  void unsavedNoteSurvivesMutingAnOutageAndAnotherUsersNote() throws Exception {
    cluster.publishCase(campaignId);
    logIn(Role.TRIAGE, getGroupPage(0));
    browser.findElement(By.id("note")).sendKeys("draft");
    submitForm("mute");
    cluster.stopReplica(followerId);
    browser.findElement(cssSelector("button[value=annotate]")).click();
    waitUntil(() -> assertThat(getTexts("[role=alert]").get(0)).contains("does not answer"));
    cluster.startReplica(followerId);
    cluster.awaitOpenReplicas();
    cluster.admin.editGroup(listGroups().get(0).id(), new GroupEdit.Annotate("other"));
    waitUntil(() -> assertThat(getTexts(".note")).containsExactly("other"));

    submitForm("annotate");
    waitUntil(() -> assertThat(getTexts("[role=alert]").get(0)).contains("another user"));
    assertThat(listGroups().get(0).note()).isEqualTo("other");
    submitForm("annotate");
    assertThat(listGroups().get(0))
        .matches(GroupSummary::muted)
        .extracting(GroupSummary::note)
        .isEqualTo("draft");
  }

  @Test
  void pageOfAProvisionalGroupFollowsItsFindingWithNoteAndMuting() throws Exception {
    uploadVariant();
    logIn(Role.TRIAGE, getGroupPage(0));
    browser.findElement(By.id("note")).sendKeys("ticket 42");
    submitForm("annotate");
    submitForm("mute");
    publishVariant();

    waitUntil(
        () -> {
          assertThat(browser.getCurrentUrl()).containsPattern("/groups/g\\d+.html");
          assertThat(getTexts(".note, .badge")).containsExactly("muted", "ticket 42");
        });
  }

  @Test
  void updateKeepsScrollingFocusAndOpenSectionsAndExtendsTheCharts() throws Exception {
    cluster.publishCase(campaignId);
    logIn(Role.READ, campaignPath + "/");
    browser.executeScript(
        """
        const table = document.querySelector("#groups .scroll");
        table.style.width = "200px";
        table.querySelector("a").focus();
        table.scrollLeft = 50;
        document.querySelector(".glossary").open = true;
        """);
    uploadVariant();
    waitUntil(() -> assertThat(getTexts("h2")).contains("Pending findings (1)"));
    publishVariant();
    waitUntil(
        () ->
            assertThat(getTexts("figcaption"))
                .containsExactly("Cases published\n2", "Groups with a case\n1"));

    assertThat(
            browser.executeScript(
                """
        const table = document.querySelector("#groups .scroll");
        return [table.scrollLeft, table.contains(document.activeElement), document.querySelector(".glossary").open];
        """))
        .isEqualTo(List.of(50L, true, true));
    // One of the two cases is at half of the chart's height.
    assertThat(browser.findElement(cssSelector("polyline")).getDomAttribute("points"))
        .contains(",50.00");
  }

  @Test
  void linksSurvivePublicationTheNextNightAndConcurrentRequests() throws Exception {
    String id = uploadVariant();
    logIn(Role.READ, campaignPath + "/pending/" + id + ".html");
    publishVariant();
    waitUntil(() -> assertThat(getTexts(".case .badge")).contains("confirmed"));

    cluster.admin.cancelCampaign(campaignId);
    String nextId = submitCampaign();
    openPage(followerId, campaignPath + "/pages/" + id + ".html");
    assertThat(browser.findElements(By.id(id))).hasSize(1);

    openPage(followerId, campaignPath);
    assertThat(browser.getCurrentUrl()).endsWith("/campaigns/" + nextId + "/");
    assertThat(cluster.requestPagesConcurrently(browser.getCurrentUrl(), 24))
        .isEqualTo(Collections.nCopies(24, 200));

    openPage(followerId, "campaigns/unknown/");
    assertThat(getTexts("[role=alert]").get(0)).contains("unknown");
  }

  private String submitCampaign() throws Exception {
    ObjectNode campaign = Json.MAPPER.valueToTree(Samples.createCampaign(Duration.ofHours(1)));
    return cluster.submitStoredCampaign(
        Json.MAPPER.treeToValue(
            campaign.put("name", "release/c++ branch" + testCount), Campaign.class));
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

  private String getGroupPage(int index) throws InterruptedException {
    return campaignPath + "/groups/" + listGroups().get(index).id() + ".html";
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
