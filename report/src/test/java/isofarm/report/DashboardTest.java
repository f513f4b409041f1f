package isofarm.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.CampaignState;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.TargetFailureSummary;
import isofarm.report.html.NoteSegment;
import isofarm.report.html.PageMode;
import isofarm.report.html.Pages;
import isofarm.verdict.FailOn;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DashboardTest {
  private static final Pages PAGES = new Pages(PageMode.EDITABLE);
  private static final Pattern LINK = Pattern.compile("<a [^>]*href=\"([^\"#]+)");

  private final FakeSource source = new FakeSource();
  private final Dashboard dashboard = new Dashboard(source);

  @Test
  void casePageDoesNotFetchEveryGroup() throws Exception {
    FakeSource large = new FakeSource();
    for (int index = 0; index < 600; index++) {
      large.publishCase(Cases.createCase("c" + index, Cases.WRITE_SKEW), GroupStatus.NEW, false);
    }

    assertThat(
            new Dashboard(large)
                .renderPath("campaigns/" + FakeSource.CAMPAIGN_ID + "/pages/c7.html", PAGES))
        .isInstanceOf(Content.class);
    assertThat(large.caseFetchCount).isLessThanOrEqualTo(2);
  }

  @Test
  void verdictFollowsTheSubmittedFailOn() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.STILL_FAILING, false);
    assertThat(renderCampaignFile("report.json")).contains("\"exit_code\" : 1");

    source.failOn = List.of(FailOn.NEW);

    assertThat(renderCampaignFile("report.json")).contains("\"exit_code\" : 0");
    assertThat(renderCampaignFile("index.html"))
        .contains(
            "No unexpected anomaly in 10,000 transactions from 100 seeds. The others are muted or excluded by --fail-on: 1 still-failing group.");
  }

  @Test
  void drainWithoutRequiredTasksNamesWhatItWaitsFor() throws Exception {
    source.state = CampaignState.DRAINING;

    assertThat(renderCampaignFile("index.html"))
        .contains("waiting for labels, further cases or uploads");
  }

  @Test
  void campaignWithSeedsNamesThemInsteadOfItsDuration() throws Exception {
    source.state = CampaignState.FUZZING;
    assertThat(renderCampaignFile("index.html")).contains("Fuzzing (duration 1m).");

    source.seedLimit = 200;

    assertThat(renderCampaignFile("index.html")).contains("Fuzzing (until 200 seeds).");
  }

  @Test
  void mutedGroupIsShownAsFixed() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.FIXED, true);

    assertThat(renderCampaignFile("index.html")).contains(">muted, fixed<");
  }

  @ParameterizedTest
  @CsvSource({
    "see https://wiki.example/Raft_(algorithm)., https://wiki.example/Raft_(algorithm)",
    "(see https://wiki.example/Raft_(algorithm)), https://wiki.example/Raft_(algorithm)",
    "(see https://wiki.example/Raft), https://wiki.example/Raft"
  })
  void linkInANoteKeepsOnlyItsOwnParentheses(String note, String expectedUrl) {
    List<NoteSegment> segments = NoteSegment.splitNote(note);

    assertThat(segments)
        .filteredOn(NoteSegment::isUrl)
        .map(NoteSegment::text)
        .containsExactly(expectedUrl);
    assertThat(String.join("", segments.stream().map(NoteSegment::text).toList())).isEqualTo(note);
  }

  @Test
  void reportStatesTheSlotTimeBesideThePreviousCampaigns() throws Exception {
    assertThat(renderCampaignFile("summary.md"))
        .containsPattern("8m.* of fuzzing; the previous campaign got 8m ?20s");
    assertThat(renderCampaignFile("report.json"))
        .contains("\"fuzzing_slot_seconds\" : 480.0", "\"drain_seconds\" : 2.0");
  }

  private String renderCampaignFile(String path) throws Exception {
    return new String(
        ((Content) dashboard.renderPath("campaigns/" + FakeSource.CAMPAIGN_ID + "/" + path, PAGES))
            .bytes(),
        UTF_8);
  }

  @Test
  void everyLinkResolves() throws Exception {
    source.publishCase(Cases.createCase("a", Cases.LOST_UPDATE), GroupStatus.NEW, false);
    source.addRetest(Cases.createCase("old", Cases.WRITE_SKEW), GroupStatus.INCONCLUSIVE, null);
    source.addPendingGroup(Cases.createCase("b", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    source.targetFailures.add(new TargetFailureSummary(0, "exit status 139", 1, 7, "host", "log"));

    Set<String> visitedPaths = new HashSet<>();
    Deque<String> queue = new ArrayDeque<>(List.of(""));
    while (!queue.isEmpty()) {
      String path = queue.remove();
      if (visitedPaths.add(path)) {
        Content content = (Content) dashboard.renderPath(path, PAGES);
        LINK.matcher(new String(content.bytes(), UTF_8))
            .results()
            .forEach(link -> queue.add(URI.create(path).resolve(link.group(1)).getPath()));
      }
    }

    assertThat(visitedPaths)
        .map(path -> path.replace("campaigns/nightly-1/", ""))
        .contains(
            "report.json",
            "junit.xml",
            "summary.md",
            "cases/a.json",
            "exports/a.py",
            "findings/a.finding",
            "pages/old.html",
            "pending/b.finding",
            "failures/0.json");
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "campaigns/", "campaigns/nightly-1/cases/missing.json"})
  void unknownPathHasNoContent(String path) throws Exception {
    assertThatThrownBy(() -> dashboard.renderPath(path, PAGES))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
  }

  @Test
  void outagePageShowsWhyReplicaIsUnavailable() {
    String page = PAGES.renderError("No leader.", Dashboard.MOUNT, source.getStatus().replicas());
    assertThat(page).contains("No leader.", "connection refused");
  }
}
