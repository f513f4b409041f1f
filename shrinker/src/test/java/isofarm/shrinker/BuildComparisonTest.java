package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.shrinker.retest.BuildComparator;
import isofarm.shrinker.retest.BuildComparison;
import isofarm.standin.engine.Bug;
import isofarm.target.TargetInfo;
import isofarm.verdict.BuildId;
import isofarm.verdict.CampaignFacts;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import isofarm.verdict.FindingFacts;
import isofarm.verdict.Gate;
import isofarm.verdict.GateInput;
import isofarm.verdict.Guarantee;
import isofarm.verdict.NativeRuns;
import isofarm.verdict.ReplayOutcome;
import isofarm.verdict.Waiver;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BuildComparisonTest {
  private final InMemoryBuild ownBuild = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Finding finding = ownBuild.recordFinding(Scripts.LOST_UPDATE);

  @Test
  void absentCaseNamesTheFirstDifferingReply() throws Exception {
    BuildComparison result =
        BuildComparator.compareBuilds(
            createCase(Label.CONFIRMED, 20), ownBuild, ownBuild.withoutBugs());

    assertThat(result.outcome()).isEqualTo(ReplayOutcome.ABSENT);
    assertThat(result.firstDifference().expected().reply()).isEqualTo(Reply.OK);
    assertThat(result.firstDifference().actual().reply()).isInstanceOf(Reply.Failure.class);
  }

  @Test
  void absenceIsNoEvidenceIfTheOwnBuildPassesToo() throws Exception {
    assertThat(
            BuildComparator.compareBuilds(
                    createCase(Label.CONFIRMED, 20), ownBuild.withoutBugs(), ownBuild.withoutBugs())
                .outcome())
        .isEqualTo(ReplayOutcome.UNDECIDABLE);
  }

  @Test
  void addedFlakyBugIsAbsentOnTheOlderBuild() throws Exception {
    assertThat(
            BuildComparator.compareBuilds(
                    createCase(Label.FLAKY, 10), createFlakyBuild(0.5), ownBuild.withoutBugs())
                .outcome())
        .isEqualTo(ReplayOutcome.ABSENT);
  }

  /** The absence test alone passes in about one of five of these comparisons. */
  @Test
  void flakyBugWithAnOverstatedRateIsNeverAbsentOnAnEqualBuild() throws Exception {
    Replayer build = createFlakyBuild(0.05);
    for (int index = 0; index < 50; index++) {
      assertThat(BuildComparator.compareBuilds(createCase(Label.FLAKY, 10), build, build).outcome())
          .isNotEqualTo(ReplayOutcome.ABSENT);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0, ABSENT", "0.5, 0, ABSENT", "1, 1, REPRODUCED", "0, 0, UNDECIDABLE"})
  void hitRateOfAPendingFindingIsMeasured(
      double testedRate, double olderRate, ReplayOutcome expected) throws Exception {
    BuildComparison result =
        BuildComparator.compareBuilds(
            Case.forPendingFinding("c1", "g1", finding, ""),
            createFlakyBuild(testedRate),
            createFlakyBuild(olderRate));

    assertThat(result.outcome()).isEqualTo(expected);
    assertThat(result.olderCounts().runs()).isPositive();
  }

  /** Twenty replays miss a rate of 5% in a third of the comparisons. */
  @ParameterizedTest
  @CsvSource({"0.05, 0.05, REPRODUCED", "0.01, 0.01, REPRODUCED", "0.05, 0, ABSENT"})
  void rareFailureIsReplayedUntilItIsDecided(
      double testedRate, double olderRate, ReplayOutcome expected) throws Exception {
    Replayer tested = createFlakyBuild(testedRate);
    Replayer older = createFlakyBuild(olderRate);
    for (int index = 0; index < 10; index++) {
      assertThat(BuildComparator.compareBuilds(createCase(Label.FLAKY, 1), tested, older).outcome())
          .isEqualTo(expected);
    }
  }

  /** The tested build loses the update in any case, or only if the schedule has an APPEND. */
  @ParameterizedTest
  @CsvSource({"false, true, REPRODUCED", "false, false, ABSENT", "true, true, ABSENT"})
  void featureThatTheOlderBuildLacksIsReplaced(
      boolean needsFeature, boolean hasOlderBug, ReplayOutcome expected) throws Exception {
    Replayer tested = ownBuild.failWhen((steps, mode) -> !needsFeature || hasAppend(steps));
    Replayer older =
        createBuildThatCrashesInAppend(hasOlderBug ? ownBuild : ownBuild.withoutBugs());

    BuildComparison result =
        BuildComparator.compareAcrossFeatures(
            createCaseWithAppend(), tested, older, new TargetInfo("", Set.of(), List.of()));

    assertThat(result.outcome()).isEqualTo(expected);
    assertThat(result.olderCounts().runs() == 0).isEqualTo(needsFeature);
  }

  @ParameterizedTest
  @CsvSource({"false, REPRODUCED", "true, OTHER_FAILURE"})
  void statementOnWhichTheOlderBuildCrashesIsReplaced(boolean needsFeature, ReplayOutcome expected)
      throws Exception {
    BuildComparison result =
        BuildComparator.compareAcrossFeatures(
            createCaseWithAppend(),
            ownBuild.failWhen((steps, mode) -> !needsFeature || hasAppend(steps)),
            createBuildThatCrashesInAppend(ownBuild),
            new TargetInfo("", Set.of(Feature.APPEND), List.of()));

    assertThat(result.outcome()).isEqualTo(expected);
  }

  /** The tested build has fixed a crash in a read that the lost update does not need. */
  @Test
  void fixedBugOfTheOlderBuildDoesNotHideTheRemainingOne() throws Exception {
    Finding found =
        ownBuild.recordFinding(
            "1 GET account; 2 GET account; 2 PUT account 70; 2 COMMIT; 1 GET account; 1 PUT account 80; 1 COMMIT");
    Case stored =
        createCase(Label.CONFIRMED, 20).withCounterexample(found.origin(), found.counterexample());
    Replayer older =
        createCrashingBuild(
            ownBuild, steps -> steps.stream().filter(step -> step.hasVerb(Verb.GET)).count() > 2);
    TargetInfo info = new TargetInfo("", Set.of(), List.of());

    assertThat(BuildComparator.compareBuilds(stored, ownBuild, older).outcome())
        .isEqualTo(ReplayOutcome.OTHER_FAILURE);
    assertThat(BuildComparator.compareAcrossFeatures(stored, ownBuild, older, info).outcome())
        .isEqualTo(ReplayOutcome.REPRODUCED);
  }

  /** The replacement gives the lost update another signature, or another name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 GET y; 2 SCAN x z; 2 PUT y 1; 2 COMMIT; 1 PUT y 2; 1 COMMIT",
        "1 GET y; 2 GET y; 2 APPEND y 1; 2 COMMIT; 1 APPEND y 2; 1 COMMIT",
        "1 GET x; 2 PUT x 1; 2 COMMIT; 1 APPEND x 2,; 1 COMMIT; 1 GETFORUPDATE x; 1 COMMIT",
        "1 GET x; 1 APPEND x 1,; 2 PUT x 2; 2 COMMIT; 1 COMMIT; 1 GET x; 1 COMMIT"
      })
  void statementOfTheProofIsReplaced(String script) throws Exception {
    Finding found = ownBuild.recordFinding(script);
    Case stored =
        createCase(Label.CONFIRMED, 20).withCounterexample(found.origin(), found.counterexample());

    BuildComparison result =
        BuildComparator.compareAcrossFeatures(
            stored, ownBuild, ownBuild, new TargetInfo("", Set.of(), List.of()));

    assertThat(result.outcome()).isEqualTo(ReplayOutcome.REPRODUCED);
  }

  private static boolean hasAppend(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.hasVerb(Verb.APPEND));
  }

  private static Replayer createBuildThatCrashesInAppend(Replayer build) {
    return createCrashingBuild(build, BuildComparisonTest::hasAppend);
  }

  private static Replayer createCrashingBuild(Replayer build, Predicate<List<Step>> crashes) {
    return new SynchronousReplayer(
        (schedule, mode) ->
            (crashes.test(schedule) ? SynchronousReplayer.createCrashing() : build)
                .replaySchedule(schedule, mode)
                .join());
  }

  private Case createCaseWithAppend() {
    Finding found = ownBuild.recordFinding("3 APPEND other 1; 3 COMMIT; " + Scripts.LOST_UPDATE);
    return createCase(Label.CONFIRMED, 20)
        .withCounterexample(found.origin(), found.counterexample());
  }

  private Replayer createFlakyBuild(double failureRate) {
    Random random = new Random(1);
    Replayer correctBuild = ownBuild.withoutBugs();
    return new Replayer() {
      @Override
      public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
        return (random.nextDouble() < failureRate ? ownBuild : correctBuild)
            .replaySchedule(schedule, mode);
      }

      @Override
      public int getParallelism() {
        return 1;
      }
    };
  }

  private Case createCase(Label label, int hitCount) {
    return new Case(
        "c1",
        "g1",
        finding.origin(),
        finding.counterexample(),
        label,
        new ReplayCounts(20, hitCount),
        null,
        0,
        "");
  }

  @ParameterizedTest
  @CsvSource({"1, 0.2, CONFIRMED", "1, 0.5, CONFIRMED", "0.7, 0.1, FLAKY"})
  void muchHigherRateIsIntroduced(double testedRate, double olderRate, Label label)
      throws Exception {
    Replayer tested = createFlakyBuild(testedRate);
    Replayer older = createFlakyBuild(olderRate);
    for (int index = 0; index < 20; index++) {
      BuildComparison result =
          BuildComparator.compareBuilds(createCase(label, (int) (20 * testedRate)), tested, older);

      assertThat(decideIntroducedExit(result)).isEqualTo(ExitStatus.FAILED);
      assertThat(result.firstDifference().actual().reply()).isInstanceOf(Reply.Failure.class);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.5, 0.8, 0.95, 1})
  void caseIsReproducedOnAnEqualBuild(double failureRate) throws Exception {
    Replayer build = createFlakyBuild(failureRate);
    for (int index = 0; index < 50; index++) {
      BuildComparison result =
          BuildComparator.compareBuilds(
              createCase(Label.FLAKY, (int) (20 * failureRate)), build, build);

      assertThat(result.outcome()).isEqualTo(ReplayOutcome.REPRODUCED);
      assertThat(decideIntroducedExit(result)).isEqualTo(ExitStatus.PASSED);
    }
  }

  /** Returns the gate's answer for a case whose only replays are those of {@code result}. */
  private static ExitStatus decideIntroducedExit(BuildComparison result) {
    Guarantee guarantee = new Guarantee("snapshot-isolation", "snapshot-isolation", "", "", "");
    BuildId tested = new BuildId("tested");
    BuildId older = new BuildId("older");
    ReplayCounts testedCounts = result.testedCounts();
    ReplayCounts olderCounts = result.olderCounts();
    GateInput input =
        new GateInput(
            List.of(
                new CampaignFacts(
                    0,
                    tested,
                    guarantee,
                    1,
                    1,
                    true,
                    Map.of(),
                    Map.of(),
                    true,
                    false,
                    NativeRuns.NONE,
                    null,
                    Set.of(),
                    Set.of())),
            List.of(
                new FindingFacts("f", "s", 0, "a", "print", "cause", null, "", false, null, false)),
            List.of(
                new isofarm.verdict.Replay(
                    "s",
                    tested,
                    guarantee,
                    0,
                    ReplayOutcome.REPRODUCED,
                    testedCounts.runs(),
                    testedCounts.hits(),
                    false),
                new isofarm.verdict.Replay(
                    "s",
                    older,
                    guarantee,
                    0,
                    result.outcome(),
                    olderCounts.runs(),
                    olderCounts.hits(),
                    false)),
            List.of(new Waiver(Waiver.Kind.ACCEPTED, older, 0, List.of())),
            null,
            null);
    return Gate.evaluateCampaign(input, 0).decideExit(List.of(FailOn.INTRODUCED));
  }

  @Test
  void anotherAnomalyOnTheOlderBuildIsNoReproduction() throws Exception {
    Replayer correct = ownBuild.withoutBugs();
    Replayer older =
        new SynchronousReplayer(
            (schedule, mode) ->
                correct
                    .replaySchedule(schedule, mode)
                    .join()
                    .mapSteps(
                        steps ->
                            steps.stream()
                                .map(
                                    step ->
                                        step.hasVerb(Verb.GET)
                                            ? new Step(
                                                step.session(),
                                                step.action(),
                                                new Reply.Value("garbage"),
                                                0)
                                            : step)
                                .toList()));

    assertThat(
            BuildComparator.compareBuilds(createCase(Label.CONFIRMED, 20), ownBuild, older)
                .outcome())
        .isEqualTo(ReplayOutcome.OTHER_FAILURE);
  }

  @Test
  void oldBugInTheSerialRunDoesNotHideTheAddedBug() throws Exception {
    Replayer correct = ownBuild.withoutBugs();
    Replayer older =
        new SynchronousReplayer(
            (schedule, mode) ->
                (schedule.stream().allMatch(step -> step.session() == 1)
                        ? SynchronousReplayer.createCrashing()
                        : correct)
                    .replaySchedule(schedule, mode)
                    .join());

    assertThat(
            BuildComparator.compareBuilds(createCase(Label.CONFIRMED, 20), ownBuild, older)
                .outcome())
        .isEqualTo(ReplayOutcome.ABSENT);
  }
}
