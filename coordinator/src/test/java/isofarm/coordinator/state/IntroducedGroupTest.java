package isofarm.coordinator.state;

import static isofarm.api.work.Verdict.ABSENT;
import static isofarm.api.work.Verdict.REPRODUCED;
import static isofarm.api.work.Verdict.UNUSABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.base.Json;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Label;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Groups of campaigns whose baseline is the previous night's build. */
class IntroducedGroupTest {
  private static final String KEY = "key";
  private static final String INTRODUCED_KEY = FarmDriver.createCause(KEY, "").asIntroduced().key();

  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;
  private String bundleHash;

  @Test
  void addedBugWithEqualKeyGetsItsOwnGroupAndKeepsItOnLaterNights() {
    startChangedNight();
    publishCase("old", KEY);
    assertThat(listGroups()).containsExactly("g1 new null");
    nights.editGroup("g1", new GroupEdit.Mute(true));

    startChangedNight(REPRODUCED);
    publishCase("added", INTRODUCED_KEY);
    assertThat(listGroups()).containsExactly("g2 new null", "g1 still-failing false");
    assertThat(nights.getReport().summary().unfinishedTaskCount()).isEqualTo(1);
    reportBaselineVerdicts(ABSENT);
    assertThat(listGroups()).containsExactly("g2 new true", "g1 still-failing false");
    assertThat(nights.getReport().groups().get(0).muted()).isFalse();

    startChangedNight(ABSENT, REPRODUCED);
    publishCase("added", KEY);
    reportBaselineVerdicts(REPRODUCED);
    assertThat(listGroups()).containsExactly("g2 still-failing false", "g1 fixed null");

    startChangedNight(ABSENT, REPRODUCED);
    publishCase("third", INTRODUCED_KEY);
    reportBaselineVerdicts(ABSENT);
    assertThat(listGroups())
        .containsExactly("g3 new true", "g2 still-failing false", "g1 fixed null");
  }

  @Test
  void replayOnTheBaselineOverridesTheReduction() {
    startChangedNight();
    publishCase("old", KEY);
    startChangedNight(REPRODUCED);
    String addedId = publishCase("added", KEY);
    String oldId = publishCase("old", INTRODUCED_KEY);
    reportBaselineVerdicts(ABSENT, REPRODUCED);

    assertThat(listGroups()).containsExactly("g2 new true", "g1 still-failing false");
    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::caseIds)
        .containsExactly(List.of(addedId), List.of(oldId));
  }

  @Test
  void groupOfOneNightIsDividedOnlyWhenACaseFailsOnTheBaseline() {
    startChangedNight();
    startChangedNight();
    publishCase("x", KEY);
    publishCase("y", INTRODUCED_KEY);
    reportBaselineVerdicts(ABSENT, ABSENT);
    assertThat(listGroups()).containsExactly("g1 new true");

    publishCase("z", KEY);
    reportBaselineVerdicts(REPRODUCED);
    assertThat(listGroups()).containsExactly("g1 new false", "g2 new true");
  }

  @Test
  void returningBugIsRegressedAndIntroduced() {
    startChangedNight();
    farm.runTask(
        new Task.Confirm(0, "c1", publishCase("x", KEY)),
        new Outcome.Plain(new TaskResult.Replayed(Label.CONFIRMED, NightDriver.HIT)));
    startChangedNight(ABSENT);
    startChangedNight(REPRODUCED);
    String caseId = publishCase("x", INTRODUCED_KEY);
    reportBaselineVerdicts(ABSENT, ABSENT);

    assertThat(listGroups()).containsExactly("g1 regressed true");
    assertThat(nights.getReport().groups().get(0).caseIds()).containsExactly(caseId);
  }

  @Test
  void mutingBeforeAFixDoesNotCoverTheCasesOfAReturn() {
    startChangedNight();
    publishCase("x", KEY);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    startChangedNight(ABSENT);
    startChangedNight(REPRODUCED);
    publishCase("x", INTRODUCED_KEY);
    reportBaselineVerdicts(ABSENT, ABSENT);

    assertThat(listGroups()).containsExactly("g2 new true", "g1 regressed true");
  }

  @Test
  void addedBugDoesNotReopenAFixedGroupWithItsKey() {
    startChangedNight();
    publishCase("x", KEY);
    startChangedNight(ABSENT);
    publishCase("y", KEY);
    farm.addReducedFinding("c2", "z", KEY);
    reportBaselineVerdicts(ABSENT);

    assertThat(listGroups()).containsExactly("g2 new true", "g1 fixed null");
  }

  @Test
  void nothingIsIntroducedOnAnUnchangedBuild() {
    startChangedNight();
    nights.startNight(bundleHash);
    publishCase("x", KEY);

    assertThat(nights.listBackdateTasks()).allMatch(task -> task.baselineId() == null);
    assertThat(listGroups()).containsExactly("g1 new false");
  }

  @Test
  void unreducedFindingOfAKnownTypeIsNotNewOnAnUnchangedBuild() {
    startChangedNight();
    publishCase("x", KEY);
    nights.startNight(bundleHash);
    farm.addFinding("c2", "unseen fingerprint");

    assertThat(listGroups()).hasSize(2).allMatch(group -> group.endsWith(" still-failing false"));
  }

  @Test
  void triggerThatContainsAKnownOneIsAFurtherCaseUntilABuildSeparatesThem() {
    startChangedNight();
    publishCase("x", "stale-read+task:gc");
    startChangedNight(REPRODUCED);
    publishCase("x", "stale-read+task:gc+abort");
    publishCase("x", "stale-read+scan");
    reportBaselineVerdicts(REPRODUCED, REPRODUCED);
    assertThat(listGroups()).containsExactly("g3 new false", "g1 still-failing false");

    startChangedNight(ABSENT, REPRODUCED, ABSENT);
    publishCase("x", "stale-read+task:gc+abort");
    reportBaselineVerdicts(REPRODUCED);
    assertThat(listGroups())
        .containsExactly("g1 still-failing false", "g3 fixed null", "g4 fixed null");
  }

  @Test
  void triggerThatContainsAKnownOneIsNewUnlessItFailsOnTheBaseline() {
    startChangedNight();
    publishCase("x", "stale-read");
    startChangedNight(REPRODUCED);
    publishCase("x", "stale-read+abort");
    publishCase("x", "stale-read+scan");
    reportBaselineVerdicts(ABSENT, UNUSABLE);

    assertThat(listGroups())
        .containsExactly("g2 new true", "g3 new null", "g1 still-failing false");
  }

  @Test
  void raceOfFormat2KeepsItsGroupUnderItsPresentKey() {
    startChangedNight();
    publishCase("x", "race+commit+commit");
    nights.startNight(bundleHash);
    Task.Retest retest = nights.listRetests().get(0);
    assertThat(retest.uploadsReproduction()).isTrue();
    nights.reportVerdict(
        retest, REPRODUCED, publishCase("x", "intermediate-state+race:commit-and-commit"));

    assertThat(listGroups()).containsExactly("g1 still-failing false");
  }

  @Test
  void anotherSymptomIsAFurtherCaseOnlyOfAnEqualTriggerWithSeveralConditions() {
    startChangedNight();
    publishCase("x", "stale-read+fault:kill+delete");
    publishCase("x", "stale-read+abort");
    nights.startNight(bundleHash);
    publishCase("x", "cycle+fault:kill+delete");
    publishCase("x", "dirty-read+abort");

    assertThat(listGroups())
        .containsExactly("g4 new false", "g1 still-failing false", "g2 still-failing false");
  }

  @Test
  void caseWithoutEvidenceLeavesItsGroupUnknown() {
    startChangedNight();
    startChangedNight();
    publishCase("x", KEY);
    publishCase("y", KEY);
    reportBaselineVerdicts(REPRODUCED, UNUSABLE);

    assertThat(listGroups()).containsExactly("g1 new null");
  }

  @Test
  void webhookGetsIntroducedGroupsFirst() throws IOException {
    List<String> calls = new CopyOnWriteArrayList<>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody());
          calls.add(body.get("group").asText() + " " + body.get("introduced"));
          exchange.sendResponseHeaders(204, -1);
        });
    receiver.start();
    try {
      startChangedNight();
      publishCase("old", KEY);
      nights.webhook = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/";
      startChangedNight(REPRODUCED);
      publishCase("x", "rare");
      reportBaselineVerdicts(REPRODUCED);
      publishCase("added", KEY);
      reportBaselineVerdicts(ABSENT);
      await().until(() -> !calls.isEmpty());
      nights.finishNight();
      farm.advanceSeconds(3);

      await().untilAsserted(() -> assertThat(calls).containsExactly("g3 true", "g2 false"));
    } finally {
      receiver.stop(0);
    }
  }

  private void startChangedNight(Verdict... retestVerdicts) {
    bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    assertThat(nights.listRetests()).hasSameSizeAs(retestVerdicts);
    Stream.of(retestVerdicts)
        .forEach(verdict -> nights.reportVerdict(nights.listRetests().get(0), verdict, null));
  }

  private String publishCase(String variant, String causeKey) {
    String caseId = farm.publishCase(nights.campaignId, variant, causeKey);
    farm.advanceSeconds(3);
    return caseId;
  }

  private void reportBaselineVerdicts(Verdict... verdicts) {
    assertThat(nights.listBackdateTasks()).hasSameSizeAs(verdicts);
    Stream.of(verdicts)
        .forEach(
            verdict -> nights.reportBaselineVerdict(nights.listBackdateTasks().get(0), verdict));
  }

  private List<String> listGroups() {
    return nights.getReport().groups().stream()
        .map(group -> group.id() + " " + group.status() + " " + group.introduced())
        .toList();
  }
}
