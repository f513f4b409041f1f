package isofarm.coordinator.state;

import static isofarm.api.work.Verdict.REPRODUCED;
import static isofarm.api.work.Verdict.UNUSABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.finding.Offer;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.base.Json;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How replays on other builds divide findings into groups. */
class IntroducedGroupTest {
  private static final String KEY = "key";

  private final BuildDriver builds = new BuildDriver();
  private final NightDriver nights = builds.nights;
  private final FarmDriver farm = nights.farm;

  @Test
  void addedBugWithEqualKeyGetsItsOwnGroupAndKeepsItOnLaterNights() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    assertThat(listGroups()).containsExactly("g1 new null");
    nights.editGroup("g1", new GroupEdit.Mute(true));

    builds.startBuild("old", "added");
    builds.publishCase("added", KEY);
    assertThat(listGroups()).containsExactly("g2 new true", "g1 still-failing false");
    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::muted)
        .containsExactly(false, true);

    builds.startBuild("added");
    String caseId = builds.publishCase("added", KEY);
    assertThat(listGroups()).containsExactly("g2 still-failing true", "g1 fixed null");
    assertThat(nights.getFirstGroup().caseIds()).containsExactly(caseId);
    nights.acceptBuild();

    builds.startBuild("added", "third");
    builds.publishCase("third", KEY);
    builds.publishCase("added", KEY);
    assertThat(listGroups())
        .containsExactly("g3 new true", "g2 still-failing false", "g1 fixed null");
  }

  @Test
  void mutingOfTheOlderGroupDoesNotCoverASeparatedOneOnTheSameBuild() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    builds.startBuild("old", "added");
    builds.publishCase("added", KEY);
    nights.finishNight();

    nights.editGroup("g1", new GroupEdit.Mute(true));
    assertThat(nights.computeExitCode(FailOn.ANY)).isOne();

    nights.editGroup("g2", new GroupEdit.Mute(true));
    builds.startBuild("old", "added");
    builds.publishCase("added", KEY);
    builds.publishCase("old", KEY);
    assertThat(nights.computeExitCode(FailOn.values())).isZero();
  }

  @Test
  void separatedDuplicateGetsACaseOfItsOwn() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    builds.startBuild("old", "added");
    builds.publishCase("old", KEY);

    String id = builds.addFinding("added", "old");
    nights.reduceFinding(id, FarmDriver.createCause(KEY, "old"));
    builds.runReplays();

    assertThat(listGroups()).containsExactly("g2 new true", "g1 still-failing false");
    assertThat(nights.listTasks(Task.Publish.class))
        .extracting(Task.Publish::findingId)
        .containsExactly(id);
  }

  @Test
  void duplicatesOfAnIntroducedCaseFollowItWithoutComparisons() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    builds.startBuild("old", "added");
    Cause cause = FarmDriver.createCause(KEY, "added").asIntroduced();
    String caseId = builds.addFinding("added", "added");
    nights.reduceFinding(caseId, cause);
    nights.reduceFinding(builds.addFinding("added", "added"), cause);
    assertThat(nights.listComparisons()).isEmpty();

    nights.publishFinding(caseId, farm.createCase(4, Label.CONFIRMED, cause));
    builds.runReplays();
    nights.startDrain();

    assertThat(nights.listComparisons()).isEmpty();
    assertThat(nights.listTasks(Task.Publish.class)).isEmpty();
    assertThat(listGroups()).containsExactly("g2 new true", "g1 still-failing false");
  }

  @Test
  void drainComparesAnIntroducedFindingBeforeItPublishesAnyCase() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    builds.startBuild("old", "added");
    nights.reduceFinding(builds.addFinding("old", "other"), FarmDriver.createCause("other", "old"));
    String id = builds.addFinding("added", "added");
    nights.reduceFinding(id, FarmDriver.createCause(KEY, "added").asIntroduced());

    nights.startDrain();

    assertThat(farm.leaseTask("a"))
        .isInstanceOfSatisfying(
            Task.Compare.class, task -> assertThat(task.findingId()).isEqualTo(id));
  }

  @Test
  void findingWhoseSlicePassesOnTheBaselineIsReducedBeforeEarlierOnes() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    builds.startBuild("old", "added");
    builds.publishCase("old", KEY);
    farm.addFinding(nights.campaignId, "earlier");
    String id =
        farm.addFinding(
            nights.campaignId, new Fingerprint("old", List.of()), Offer.REGRESSION_PREFIX, null);

    assertThat(farm.leaseTask("a"))
        .isInstanceOfSatisfying(
            Task.Reduce.class, task -> assertThat(task.findingId()).isEqualTo(id));
  }

  @Test
  void replayOnTheBaselineOverridesTheReduction() {
    builds.startBuild("old");
    builds.publishCase("old", KEY);
    builds.startBuild("old", "added");
    String addedId = builds.publishCase("added", KEY);
    String oldId = builds.publishCase("old", Cause.formatIntroducedKey(KEY));

    assertThat(listGroups()).containsExactly("g2 new true", "g1 still-failing false");
    assertThat(nights.getReport().groups())
        .extracting(GroupSummary::caseIds)
        .containsExactly(List.of(addedId), List.of(oldId));
  }

  @Test
  void groupOfOneNightIsDividedOnlyWhenACaseFailsOnTheBaseline() {
    builds.startBuild("z");
    builds.startBuild("x", "y", "z");
    builds.publishCase("x", KEY);
    builds.publishCase("y", KEY);
    assertThat(listGroups()).containsExactly("g1 new true");

    builds.publishCase("z", KEY);
    assertThat(listGroups()).containsExactly("g1 new false", "g2 new true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningBugIsRegressedAndIntroducedWhetherOrNotItWasMuted(boolean isMuted) {
    builds.startBuild("x");
    builds.publishCase("x", KEY);
    nights.editGroup("g1", new GroupEdit.Mute(isMuted));
    builds.startBuild();
    builds.startBuild("x");
    String caseId = builds.publishCase("x", KEY);

    assertThat(listGroups()).containsExactly("g1 regressed true");
    assertThat(nights.getFirstGroup().caseIds()).containsExactly(caseId);
    assertThat(nights.getFirstGroup().muted()).isFalse();
  }

  @Test
  void addedBugDoesNotReopenAFixedGroupWithItsKey() {
    builds.startBuild("x");
    builds.publishCase("x", KEY);
    builds.startBuild("y");
    builds.publishCase("y", KEY);
    nights.reduceFinding(builds.addFinding("y", "y"), FarmDriver.createCause(KEY, "y"));
    builds.runReplays();

    assertThat(listGroups()).containsExactly("g2 new true", "g1 fixed null");
  }

  @Test
  void nothingIsIntroducedOnAnUnchangedBuild() {
    builds.startBuild("x");
    builds.repeatBuild();
    farm.publishCase("c2", "x", KEY);

    assertThat(nights.listComparisons()).isEmpty();
    assertThat(listGroups()).containsExactly("g1 new false");
  }

  @Test
  void triggerThatContainsAKnownOneHasAGroupOfItsOwn() {
    builds.startBuild("x");
    builds.publishCase("x", "stale-read");
    builds.startBuild("x", "y");
    builds.publishCase("x", "stale-read+abort");
    builds.publishCase("y", "stale-read+scan");

    assertThat(listGroups())
        .containsExactly("g2 new false", "g3 new true", "g1 still-failing false");
  }

  @Test
  void fixedVariantsMoveToANewGroupAndTheOthersStayMuted() {
    builds.startBuild("x", "y");
    builds.publishCase("x", KEY);
    builds.publishCase("y", KEY);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    builds.startBuild("y");
    builds.publishCase("y", KEY);

    assertThat(listGroups()).containsExactly("g1 still-failing false", "g2 fixed null");
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  void raceOfFormat2KeepsItsGroupUnderItsPresentKey() {
    nights.startNight(farm.createHash());
    farm.publishCase("c1", "x", "race+commit+commit");
    nights.startNight(farm.createHash());
    Task.Retest retest = nights.listRetests().get(0);
    assertThat(retest.uploadsReproduction()).isTrue();
    nights.reportVerdict(
        retest,
        REPRODUCED,
        farm.publishCase("c2", "x", "intermediate-state+race:commit-and-commit"));
    nights.reportAllComparisons(REPRODUCED);

    assertThat(listGroups()).containsExactly("g1 still-failing false");
  }

  @ParameterizedTest
  @CsvSource({"REPRODUCED,g1 new null", "ABSENT,g1 new true"})
  void caseWithoutEvidenceLeavesItsGroupUnknownUnlessAnotherIsIntroduced(
      Verdict verdict, String expected) {
    builds.startBuild();
    builds.startBuild();
    String decidedId = farm.publishCase("c2", "x", KEY);
    farm.publishCase("c2", "y", KEY);
    nights.reportAllComparisons(task -> task.findingId().equals(decidedId) ? verdict : UNUSABLE);

    assertThat(listGroups()).containsExactly(expected);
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
      builds.startBuild("old", "rare");
      builds.publishCase("old", KEY);
      nights.webhook = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/";
      builds.startBuild("old", "rare", "added");
      builds.publishCase("rare", "rare");
      builds.publishCase("added", KEY);
      await().until(() -> !calls.isEmpty());
      nights.startDrain();
      farm.advanceSeconds(5);

      await().untilAsserted(() -> assertThat(calls).containsExactly("g3 true", "g2 false"));
    } finally {
      receiver.stop(0);
    }
  }

  private List<String> listGroups() {
    return nights.getReport().groups().stream()
        .map(group -> group.id() + " " + group.status() + " " + group.introduced())
        .toList();
  }
}
