package isofarm.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import isofarm.verdict.SimulatedFarm.Campaign;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GateTest {
  private static final int BUG_COUNT = 10;

  @Test
  void replaysOfANightDoNotGrowWithTheAgeOfTheName() {
    SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
    List<Integer> replayCounts = new ArrayList<>();
    for (int night = 0; night < 40; night++) {
      int previousCount = farm.replays.size();
      Gate gate = runMutedNight(farm);
      replayCounts.add(farm.replays.size() - previousCount);
      assertThat(gate.decideExit(List.of(FailOn.values()))).isEqualTo(ExitStatus.PASSED);
    }

    assertThat(replayCounts.subList(10, 40)).containsOnly(replayCounts.get(9));
  }

  @Test
  void excessProbabilityIsThatOfFishersExactTest() {
    // Fisher's tea tasting: 3 of 4 against 1 of 4 has the one-sided probability 17/70.
    assertThat(createEvidence(4, 3).computeExcessProbability(createEvidence(4, 1)))
        .isCloseTo(17.0 / 70, within(1e-12));
    assertThat(createEvidence(1, 1).computeExcessProbability(createEvidence(53, 1)))
        .isCloseTo(2.0 / 54, within(1e-12));
    assertThat(createEvidence(20, 20).computeExcessProbability(createEvidence(0, 0)))
        .isCloseTo(1, within(1e-12));
  }

  /** Only a retest checks a stored history again, so only it can give the outcome ALLOWED. */
  @Test
  void caseOfAnUnchangedBuildIsCheckedAgain() {
    SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
    Defect defect = new Defect(new Bug("bug", "bug", "bug", false, true), 1);
    Build build = new Build("b0", Map.of(defect, 1.0));
    Campaign first = farm.startCampaign(build);
    farm.addSighting(first, List.of(defect), 1);
    farm.drainCampaign(first, new SimulatedFarm.Conditions() {});

    assertThat(farm.evaluateCampaign(farm.startCampaign(build)).listMissingReplays()).isNotEmpty();
  }

  /**
   * The accepted build has a reliable case, a duplicate without counted replays, and a third
   * finding of the same cause. The changed build has a finding that hardly ever replays.
   */
  @ParameterizedTest
  @CsvSource({"true,0,0,FAILED", "true,8,8,FAILED", "false,8,8,FAILED", "false,20,5,INCONCLUSIVE"})
  void findingThatDoesNotReplayIsUndecidedOnlyBesideAnIntermittentOneOfTheAcceptedBuild(
      boolean dependsOnTiming, int runCount, int hitCount, ExitStatus expected) {
    SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
    Campaign accepted = farm.startCampaign(new Build("accepted", Map.of()));
    farm.acceptBuild(accepted.build, accepted);
    farm.startCampaign(new Build("changed", Map.of())).openRetestIds = Set.of();
    GateInput input = farm.createInput();

    Gate gate =
        Gate.evaluateCampaign(
            new GateInput(
                input.campaigns(),
                List.of(
                    createFinding("case", 0, "cause", false),
                    createFinding("duplicate", 0, "cause", false),
                    createFinding("third", 0, "cause", dependsOnTiming),
                    createFinding("added", 1, null, false)),
                List.of(
                    createReplay("case", ReplayOutcome.REPRODUCED, 20, 20),
                    createReplay("third", ReplayOutcome.REPRODUCED, runCount, hitCount),
                    createReplay("added", ReplayOutcome.UNDECIDABLE, 20, 0)),
                input.waivers(),
                input.searchComparison(),
                input.raceMatches()),
            1);

    assertThat(gate.decideExit(List.of(FailOn.INTRODUCED))).isEqualTo(expected);
  }

  /** The accepted build has a case of the cause, but that says nothing about another finding. */
  @ParameterizedTest
  @EnumSource(names = {"UNSUPPORTED", "OTHER_FAILURE"})
  void findingThatCannotBeTriedOnTheAcceptedBuildIsNeitherOldNorNew(ReplayOutcome outcome) {
    SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
    Campaign accepted = farm.startCampaign(new Build("accepted", Map.of()));
    farm.acceptBuild(accepted.build, accepted);
    farm.startCampaign(new Build("changed", Map.of())).openRetestIds = Set.of();
    GateInput input = farm.createInput();

    for (String cause : Arrays.asList(null, "cause", "another cause")) {
      Gate gate =
          Gate.evaluateCampaign(
              new GateInput(
                  input.campaigns(),
                  List.of(
                      createFinding("case", 0, "cause", false),
                      createFinding("untried", 1, cause, false)),
                  List.of(
                      createReplay("case", ReplayOutcome.REPRODUCED, 20, 20),
                      createReplay("untried", outcome, 0, 0)),
                  input.waivers(),
                  input.searchComparison(),
                  input.raceMatches()),
              1);

      assertThat(gate.decideExit(List.of(FailOn.INTRODUCED))).isEqualTo(ExitStatus.INCONCLUSIVE);
    }
  }

  @ParameterizedTest
  @CsvSource({"race,INCONCLUSIVE", ",FAILED"})
  void unreducedFindingOfAnotherTypeAwaitsItsReplayOnlyIfARaceIsMuted(
      String raceKind, ExitStatus expected) {
    SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
    Campaign muted = farm.startCampaign(new Build("accepted", Map.of()));
    farm.startCampaign(new Build("changed", Map.of())).openRetestIds = Set.of();
    GateInput input = farm.createInput();

    Gate gate =
        Gate.evaluateCampaign(
            new GateInput(
                input.campaigns(),
                List.of(
                    new FindingFacts(
                        "case", "case", 0, "other", "other", "cause", raceKind, "", true, null,
                        false),
                    createFinding("unreduced", 1, null, false)),
                List.of(createReplay("case", ReplayOutcome.REPRODUCED, 20, 20)),
                List.of(new Waiver(Waiver.Kind.MUTED, muted.build.getId(), 0, List.of("case"))),
                input.searchComparison(),
                input.raceMatches()),
            1);

    assertThat(gate.decideExit(List.of(FailOn.ANY))).isEqualTo(expected);
  }

  @Test
  void oldBugThatTheAcceptedCampaignMissedByChanceIsNotIntroduced() {
    ScenarioScript script = new ScenarioScript();
    Stream.of("bug A replays=no", "build b1 A", "build b2 A", "campaign b1", "accept")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b2 finds=A")).startsWith("exit any=1 introduced=3");
  }

  @ParameterizedTest
  @CsvSource({"1000, 4, 3", "1000, 5, 1", "20000, 1, 1", "100, 20, 3"})
  void bugThatNeverReplaysIsIntroducedIfTheAcceptedCampaignWouldHaveSightedIt(
      int acceptedCommitCount, int sightingRunCount, int expectedExitCode) {
    ScenarioScript script = new ScenarioScript();
    Stream.of(
            "bug A replays=no",
            "build b1",
            "build b2 A",
            "campaign b1 commits=" + acceptedCommitCount,
            "accept")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b2 finds=A runs=" + sightingRunCount))
        .startsWith("exit any=1 introduced=" + expectedExitCode);
  }

  /** The sightings of the old reliable bug hide how often each build shows the other one. */
  @Test
  @ExpectedToFail(value = "waivers-6", withExceptions = AssertionError.class)
  void missedOldBugWithTheFingerprintOfAReliableOneIsNotIntroduced() {
    ScenarioScript script = new ScenarioScript();
    Stream.of(
            "bug A fingerprint=F",
            "bug B fingerprint=F replays=no",
            "build b1 A B",
            "build b2 A B",
            "campaign b1 finds=A",
            "accept")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b2 finds=B")).doesNotContain("introduced=1");
  }

  @Test
  @ExpectedToFail(value = "stronger-model-drops-evidence", withExceptions = AssertionError.class)
  void deletedFindingRejectsItsBuildUnderAStrongerModel() {
    ScenarioScript script = new ScenarioScript();
    Stream.of("build b1 A", "campaign b1 finds=A", "delete f1").forEach(script::runCommand);

    assertThat(script.runCommand("campaign b1 model=strict-serializable")).startsWith("exit any=1");
  }

  /** Between the muting and the last campaign, one more may show the new key. */
  @ParameterizedTest
  @CsvSource({
    "'', yes, '', 0",
    "+reused-session, yes, '', 0",
    "+reused-session, no, '', 1",
    "'', no, '', 1",
    "'', yes, finds=B, 1"
  })
  void mutingOfFormat5CoversTheKeyThatAPartitionBugGetsNow(
      String oldSuffix, String isOutdated, String secondFinds, int exitCode) {
    ScenarioScript script = new ScenarioScript();
    Stream.of(
            "bug A cause=stale+unreachable-node" + oldSuffix + " timing=yes",
            "bug B cause=stale+unreachable-node+read-during-fault timing=yes",
            "build b1 A B",
            "campaign b1 finds=A outdated=" + isOutdated,
            "mute f1",
            ("campaign b1 outdated=" + isOutdated + " " + secondFinds).strip())
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b1 finds=B")).startsWith("exit any=" + exitCode);
  }

  @ParameterizedTest
  @CsvSource({
    "+fault:kill, yes, 0",
    "+fault:kill+unreachable-node+repeated-fault, yes, 0",
    "+fault:kill, no, 1"
  })
  void mutingOfFormat5CoversTheKeyThatAReadDuringARestartGetsNow(
      String faults, String isOutdated, int exitCode) {
    ScenarioScript script = new ScenarioScript();
    Stream.of(
            "bug A cause=stale" + faults + " timing=yes",
            "bug B cause=stale" + faults + "+read-during-fault timing=yes",
            "build b1 A B",
            "campaign b1 finds=A outdated=" + isOutdated,
            "mute f1")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b1 finds=B")).startsWith("exit any=" + exitCode);
  }

  @Test
  void sightingsOfSeveralNightsShowThatABugWhichNeverReplaysIsIntroduced() {
    ScenarioScript script = new ScenarioScript();
    Stream.of("bug A replays=no", "build b1", "build b2 A", "campaign b1", "accept")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b2 finds=A runs=4")).contains("introduced=3");
    assertThat(script.runCommand("campaign b2 finds=A runs=4")).contains("introduced=1");
  }

  /** Both races are in the muted build, but the user has seen only the first. */
  @Test
  void mutedRaceCoversNoOtherRace() {
    ScenarioScript script = new ScenarioScript();
    Stream.of(
            "bug A cause=race/commit timing=yes",
            "bug B cause=race/begin timing=yes",
            "build b1 A B",
            "build b2 A B",
            "campaign b1 finds=A",
            "mute f1")
        .forEach(script::runCommand);

    assertThat(script.runCommand("campaign b2 finds=B")).startsWith("exit any=1");
  }

  private static FindingFacts createFinding(
      String id, int campaignIndex, String cause, boolean dependsOnTiming) {
    return new FindingFacts(
        id,
        id,
        campaignIndex,
        "anomaly",
        "fingerprint",
        cause,
        null,
        "",
        dependsOnTiming,
        null,
        false);
  }

  private static Replay createReplay(String id, ReplayOutcome outcome, int runCount, int hitCount) {
    return new Replay(
        id,
        new BuildId("accepted"),
        SimulatedFarm.DEFAULT_GUARANTEE,
        0,
        outcome,
        runCount,
        hitCount,
        false);
  }

  /** Runs a campaign on a changed build that finds each bug again. The first one mutes them. */
  static Gate runMutedNight(SimulatedFarm farm) {
    Map<Defect, Double> rates = new LinkedHashMap<>();
    for (int index = 0; index < BUG_COUNT; index++) {
      String name = "bug" + index;
      rates.put(new Defect(new Bug(name, name, name, false, true), 1), 1.0);
    }
    Campaign campaign = farm.startCampaign(new Build("b" + farm.campaigns.size(), rates));
    rates.keySet().forEach(defect -> farm.addSighting(campaign, List.of(defect), 1));
    Gate gate = farm.drainCampaign(campaign, new SimulatedFarm.Conditions() {});
    if (campaign.index == 0) {
      farm.waivers.add(gate.createMutedWaiver(farm.findings.keySet()).orElseThrow());
      return farm.evaluateCampaign(campaign);
    }
    return gate;
  }

  private static Evidence createEvidence(int runCount, int hitCount) {
    return new Evidence(ReplayOutcome.REPRODUCED, runCount, hitCount, false);
  }
}
