package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.retest.BuildComparator;
import isofarm.shrinker.retest.ReplayReport;
import isofarm.shrinker.retest.ReplaySeries;
import isofarm.shrinker.retest.Retest;
import isofarm.shrinker.retest.RetestResult;
import isofarm.shrinker.schedule.DiskFaultEdits;
import isofarm.standin.engine.Bug;
import isofarm.verdict.ReplayOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A rebuilt target has another execution under the seed of a case. */
class SeededRetestTest {
  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Replayer fixed = buggy.withoutBugs();
  private final Replayer rebuilt = buggy.failWhen((steps, mode) -> !hasSeed(steps));
  private final Case stored = createCase(new ReplayCounts(20, 20));

  private static boolean hasSeed(List<Step> steps) {
    return SandboxSteps.findSeed(steps).equals(OptionalInt.of(7));
  }

  private Case createCase(ReplayCounts replays, Action... faults) {
    List<Step> schedule = new ArrayList<>(List.of(new Step(0, new Action.Seed(7), Reply.OK, 0)));
    List.of(faults).forEach(fault -> schedule.add(new Step(0, fault, Reply.OK, 0)));
    schedule.addAll(Scripts.parseScript(Scripts.LOST_UPDATE, buggy.getIsolation()));
    List<Step> steps = buggy.recordSteps(schedule);
    Finding finding =
        buggy.createFinding(new Counterexample(steps, buggy.findAnomalies(steps).get(0)));
    return new Case(
        "c1",
        "g1",
        finding.origin(),
        finding.counterexample(),
        Label.CONFIRMED,
        replays,
        null,
        0,
        "");
  }

  private CaseVerdict retestCase(Replayer build, Replayer control) throws InterruptedException {
    return new Retest(stored, build).withControl(control).decideVerdict().verdict();
  }

  @Test
  void otherSeedsFindTheBugOfARebuiltTarget() throws Exception {
    assertThat(retestCase(rebuilt, null)).isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(new Retest(stored, rebuilt).replayCase(null).outcome())
        .isEqualTo(ReplayReport.Outcome.REPRODUCED);
  }

  @Test
  void fixNeedsTheRateOfOtherSeedsOnAControl() throws Exception {
    assertThat(retestCase(fixed, buggy)).isEqualTo(CaseVerdict.FIXED);
    assertThat(retestCase(fixed, null)).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(retestCase(fixed, buggy.failWhen((steps, mode) -> hasSeed(steps))))
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  @Test
  void passesWithTheStoredSeedAreNoEvidence() throws Exception {
    ReplayReport report =
        new ReplaySeries(
                new Finding(stored.origin(), stored.counterexample()), stored.replays(), fixed)
            .replayUntilDecided();

    assertThat(report.outcome()).isEqualTo(ReplayReport.Outcome.DIVERGED);
    assertThat(report.doubt()).contains("sandbox seed");
  }

  @Test
  void storedRateDecidesWithoutAControl() throws Exception {
    Case measured = createCase(new ReplayCounts(10, 10, new ReplayCounts(20, 4)));

    RetestResult result = new Retest(measured, fixed).decideVerdict();

    assertThat(result.verdict()).isEqualTo(CaseVerdict.ABSENT);
    assertThat(result.stored()).isEqualTo(new ReplayCounts(103, 0));
    for (long buildNumber = 0; buildNumber < 50; buildNumber++) {
      Replayer rare = new SeededBuild(buggy, buildNumber, steps -> 0.2);
      assertThat(new Retest(measured, rare).decideVerdict().verdict())
          .isEqualTo(CaseVerdict.STILL_FAILING);
    }
  }

  /** Retests a counted kill on a build that makes {@code callCount} calls, and fails at one. */
  private RetestResult retestCountedKill(int callCount, int failingCall) throws Exception {
    Replayer failing =
        buggy.failWhen(
            (steps, mode) ->
                steps.stream()
                    .anyMatch(step -> DiskFaultEdits.getCallPosition(step) == failingCall));
    UnaryOperator<Step> addEffect =
        step ->
            step.action() instanceof Action.Kill kill && kill.afterOutputCount() <= callCount
                ? step.withEffects(List.of("occurred after the node's output"))
                : step;
    Replayer build =
        new SynchronousReplayer(
            (steps, mode) ->
                failing
                    .replaySchedule(steps, mode)
                    .join()
                    .mapSteps(replayed -> replayed.stream().map(addEffect).toList()));
    Case counted =
        createCase(
            new ReplayCounts(10, 10, new ReplayCounts(4, 4)),
            new Action.Kill(1, /* losesPower= */ false, 3),
            new Action.Start(1));
    return new Retest(counted, build).decideVerdict();
  }

  @Test
  void countedKillIsRetestedAtEachCallOfAChangedBuild() throws Exception {
    assertThat(retestCountedKill(400, 390).verdict()).isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(retestCountedKill(400, -1).verdict()).isEqualTo(CaseVerdict.ABSENT);
  }

  @Test
  void countedKillWithUntriedCallsIsNeverAbsent() throws Exception {
    RetestResult result = retestCountedKill(5000, 4990);

    assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(result.undecidable()).isTrue();
    assertThat(result.report().outcome()).isEqualTo(ReplayReport.Outcome.DIVERGED);
  }

  @Test
  void caseThatNoOtherSeedFailedIsNeverAbsent() throws Exception {
    Case measured = createCase(new ReplayCounts(10, 10, new ReplayCounts(32, 0)));

    RetestResult result = new Retest(measured, fixed).decideVerdict();

    assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(result.undecidable()).isTrue();
  }

  @Test
  void runsOnTheOwnBuildAllHaveTheStoredSeed() throws Exception {
    Replayer own = buggy.failWhen((steps, mode) -> hasSeed(steps));

    assertThat(new Retest(stored, own).replayCase(20).countRuns(ReplayReport.Outcome.REPRODUCED))
        .isEqualTo(20);
  }

  @Test
  void comparisonCountsOnlyOtherSeeds() throws Exception {
    Replayer own = buggy.failWhen((steps, mode) -> hasSeed(steps));
    Case measured = createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4)));

    assertThat(BuildComparator.compareBuilds(stored, own, fixed).outcome())
        .isEqualTo(ReplayOutcome.UNDECIDABLE);
    assertThat(
            buggy
                .createShrinker(buggy.createClassifier(), own, ShrinkListener.NONE)
                .compareWithBaseline(stored.counterexample(), fixed))
        .isEqualTo(BaselineComparison.UNKNOWN);
    assertThat(BuildComparator.compareBuilds(measured, buggy, rebuilt).outcome())
        .isEqualTo(ReplayOutcome.REPRODUCED);
    assertThat(BuildComparator.compareBuilds(measured, buggy, fixed).outcome())
        .isEqualTo(ReplayOutcome.ABSENT);
  }

  @Test
  void rebuiltBaselineHasTheBugToo() throws Exception {
    assertThat(buggy.createShrinker().compareWithBaseline(stored.counterexample(), rebuilt))
        .isEqualTo(BaselineComparison.PRESENT);
    assertThat(buggy.createShrinker().compareWithBaseline(stored.counterexample(), fixed))
        .isEqualTo(BaselineComparison.INTRODUCED);
  }
}
