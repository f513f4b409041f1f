package isofarm.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Campaign 0 tested the waived build. Each reduced schedule always fails there, and no other does.
 */
class ConvertedFindingTest {
  private static final String WAIVED_CAUSE = "stale-read+preemption:flush";

  private final List<FindingFacts> findings = new ArrayList<>();

  private final Map<Integer, NativeRuns> nativeRunsByIndex = new HashMap<>();
  private String baselineName;

  ConvertedFindingTest() {
    addFinding(0, WAIVED_CAUSE, false);
  }

  private void addFinding(int campaignIndex, String cause, boolean isConverted) {
    String id = "f" + findings.size();
    findings.add(
        new FindingFacts(
            id,
            id,
            campaignIndex,
            "stale-read",
            "stale-read",
            cause,
            "race:",
            "",
            true,
            null,
            false,
            isConverted));
  }

  /** The campaign has had 1,000 native runs. */
  private void setNativeSightings(int campaignIndex, long sightingRunCount) {
    nativeRunsByIndex.put(
        campaignIndex, new NativeRuns(1000, Map.of("stale-read", sightingRunCount), Set.of()));
  }

  /** Returns the verdict of the last campaign. Those after the first test {@code buildNames}. */
  private ExitStatus decideExit(Waiver.Kind kind, String... buildNames) {
    SimulatedFarm farm = new SimulatedFarm(new Random(1), UnaryOperator.identity());
    BuildId waived = farm.startCampaign(new Build("waived", Map.of())).build.getId();
    if (baselineName != null) {
      waived = new Build(baselineName, Map.of()).getId();
    }
    for (String name : buildNames) {
      farm.startCampaign(new Build(name, Map.of())).openRetestIds = Set.of();
    }
    farm.campaigns.forEach(
        each -> each.nativeRuns = nativeRunsByIndex.getOrDefault(each.index, NativeRuns.NONE));
    List<Replay> replays = new ArrayList<>();
    for (FindingFacts finding : findings) {
      replays.add(createReplay(finding, waived, buildNames.length));
      replays.add(
          createReplay(finding, new BuildId(buildNames[buildNames.length - 1]), buildNames.length));
    }
    GateInput input = farm.createInput();
    Waiver waiver =
        new Waiver(
            kind,
            waived,
            baselineName != null ? buildNames.length : 0,
            kind == Waiver.Kind.ACCEPTED ? List.of() : List.of("f0"));
    return Gate.evaluateCampaign(
            new GateInput(
                input.campaigns(),
                findings,
                replays,
                List.of(waiver),
                input.searchComparison(),
                input.raceMatches()),
            buildNames.length)
        .decideExit(List.of(kind == Waiver.Kind.ACCEPTED ? FailOn.INTRODUCED : FailOn.ANY));
  }

  private static Replay createReplay(FindingFacts finding, BuildId build, int campaignIndex) {
    boolean isReduced = finding.cause() != null;
    return new Replay(
        finding.scheduleId(),
        build,
        SimulatedFarm.DEFAULT_GUARANTEE,
        campaignIndex,
        isReduced ? ReplayOutcome.REPRODUCED : ReplayOutcome.UNDECIDABLE,
        20,
        isReduced ? 20 : 0,
        false);
  }

  @ParameterizedTest
  @EnumSource(names = {"MUTED", "ACCEPTED"})
  void convertedFindingPassesOnlyIfTheWaivedBuildHadOne(Waiver.Kind kind) {
    addFinding(1, WAIVED_CAUSE, false);
    assertThat(decideExit(kind, "changed")).isEqualTo(ExitStatus.PASSED);

    addFinding(1, WAIVED_CAUSE, true);
    assertThat(decideExit(kind, "changed")).isEqualTo(ExitStatus.INCONCLUSIVE);

    addFinding(0, WAIVED_CAUSE, true);
    assertThat(decideExit(kind, "changed")).isEqualTo(ExitStatus.PASSED);
  }

  @Test
  void convertedFindingPassesIfANamedBaselineFailsItsCase() {
    baselineName = "main";
    addFinding(1, WAIVED_CAUSE, true);

    assertThat(decideExit(Waiver.Kind.ACCEPTED, "branch")).isEqualTo(ExitStatus.PASSED);
  }

  /** The gate gets the same input for a rare added race as for the baseline's own. */
  @Test
  @ExpectedToFail(value = "named-baseline-hides-rare-race", withExceptions = AssertionError.class)
  void rareAddedRaceWithTheReadsOfOneOfANamedBaselineDoesNotPass() {
    baselineName = "main";
    addFinding(1, WAIVED_CAUSE, true);

    assertThat(decideExit(Waiver.Kind.ACCEPTED, "branch")).isNotEqualTo(ExitStatus.PASSED);
  }

  @Test
  void convertedFindingOfTheMutedBuildItselfPasses() {
    addFinding(1, WAIVED_CAUSE, true);

    assertThat(decideExit(Waiver.Kind.MUTED, "waived")).isEqualTo(ExitStatus.PASSED);
  }

  @Test
  @ExpectedToFail(value = "muted-race-unreduced", withExceptions = AssertionError.class)
  void findingOfAMutedRaceThatIsNotConvertedPasses() {
    addFinding(1, null, false);

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isEqualTo(ExitStatus.PASSED);
  }

  /** The gate gets the same input whether a rebuild has kept the added race or has fixed it. */
  @ParameterizedTest
  @EnumSource(names = {"MUTED", "ACCEPTED"})
  void convertedFindingCountsAgainstLaterBuildsUntilItLapses(Waiver.Kind kind) {
    addFinding(1, WAIVED_CAUSE, true);

    assertThat(decideExit(kind, "b1", "b1")).isEqualTo(ExitStatus.INCONCLUSIVE);
    assertThat(decideExit(kind, "b1", "b2")).isEqualTo(ExitStatus.INCONCLUSIVE);
    assertThat(decideExit(kind, "b1", "b2", "b3")).isEqualTo(ExitStatus.INCONCLUSIVE);
    assertThat(decideExit(kind, "b1", "b2", "b3", "b4")).isEqualTo(ExitStatus.PASSED);
    assertThat(decideExit(kind, "b1", "b2", "b3", "b4", "b1")).isEqualTo(ExitStatus.INCONCLUSIVE);
    assertThat(decideExit(kind, "b1", "waived")).isEqualTo(ExitStatus.PASSED);
  }

  @Test
  void frequentNativeFailureLapsesOnTheFirstBuildWithoutIt() {
    addFinding(1, WAIVED_CAUSE, true);
    setNativeSightings(1, 3);
    assertThat(decideExit(Waiver.Kind.MUTED, "b1", "b2")).isEqualTo(ExitStatus.PASSED);

    setNativeSightings(2, 1);
    assertThat(decideExit(Waiver.Kind.MUTED, "b1", "b2")).isEqualTo(ExitStatus.INCONCLUSIVE);
  }

  @ParameterizedTest
  @CsvSource({
    "1,1,PASSED",
    "1,12,PASSED",
    "1,30,INCONCLUSIVE",
    "0,30,INCONCLUSIVE",
    "10,90,PASSED",
    "10,110,INCONCLUSIVE"
  })
  void convertedFindingIsNotCoveredAtTenTimesTheNativeRate(
      long waivedCount, long testedCount, ExitStatus expected) {
    addFinding(0, WAIVED_CAUSE, true);
    addFinding(1, WAIVED_CAUSE, true);
    setNativeSightings(0, waivedCount);
    setNativeSightings(1, testedCount);

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isEqualTo(expected);
    assertThat(decideExit(Waiver.Kind.ACCEPTED, "changed")).isEqualTo(expected);
  }

  /** The stored sample of the fingerprint has only a finding of the sandbox. */
  @Test
  void unsavedNativeSightingThatTheMutedBuildLackedDoesNotPass() {
    setNativeSightings(0, 0);
    setNativeSightings(1, 1);
    addFinding(1, WAIVED_CAUSE, false);

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isNotEqualTo(ExitStatus.PASSED);
  }

  @ParameterizedTest
  @CsvSource({"0,0,PASSED", "0,1,INCONCLUSIVE", "1,1,PASSED", "1,12,PASSED", "1,30,INCONCLUSIVE"})
  void unsavedNativeSightingsAreComparedWithThoseOfTheWaivedBuild(
      long waivedCount, long testedCount, ExitStatus expected) {
    addFinding(1, WAIVED_CAUSE, false);
    setNativeSightings(0, waivedCount);
    setNativeSightings(1, testedCount);

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isEqualTo(expected);
    assertThat(decideExit(Waiver.Kind.ACCEPTED, "changed")).isEqualTo(expected);
    setNativeSightings(2, testedCount);
    assertThat(decideExit(Waiver.Kind.MUTED, "changed", "rebuilt")).isEqualTo(expected);
  }

  @Test
  void storedNativeFindingDecidesForTheSightingsOfItsFingerprint() {
    addFinding(1, WAIVED_CAUSE, false);
    setNativeSightings(0, 0);
    nativeRunsByIndex.put(1, new NativeRuns(1000, Map.of("stale-read", 1L), Set.of("stale-read")));

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isEqualTo(ExitStatus.PASSED);
  }

  @Test
  void unsavedNativeSightingPassesIfTheWaivedBuildHasNoNativeCounts() {
    addFinding(1, WAIVED_CAUSE, false);
    setNativeSightings(1, 1);

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isEqualTo(ExitStatus.PASSED);
  }

  @Test
  void waivedCampaignWithoutNativeCountsGivesNoRate() {
    addFinding(0, WAIVED_CAUSE, true);
    addFinding(1, WAIVED_CAUSE, true);
    setNativeSightings(1, 100);

    assertThat(decideExit(Waiver.Kind.MUTED, "changed")).isEqualTo(ExitStatus.PASSED);
  }

  @Test
  void namedBaselineThatACampaignHasFuzzedNeedsANativeRace() {
    baselineName = "waived";
    setNativeSightings(0, 1);
    addFinding(1, WAIVED_CAUSE, true);
    assertThat(decideExit(Waiver.Kind.ACCEPTED, "branch")).isEqualTo(ExitStatus.INCONCLUSIVE);
    assertThat(decideExit(Waiver.Kind.ACCEPTED, "branch", "other-branch"))
        .isEqualTo(ExitStatus.PASSED);

    addFinding(0, WAIVED_CAUSE, true);
    assertThat(decideExit(Waiver.Kind.ACCEPTED, "branch")).isEqualTo(ExitStatus.PASSED);
  }
}
