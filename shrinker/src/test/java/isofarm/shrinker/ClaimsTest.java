package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.ShrinkerTest.shrinkFinding;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.shrinker.ReplayReport.Outcome;
import isofarm.shrinker.ShrinkResult.Shrunk;
import isofarm.shrinker.edit.Recording;
import isofarm.standin.engine.Bug;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for labels, absence and 1-minimality, on targets with scripted misses. */
class ClaimsTest {
  private static final String WITH_EXTRA_READ = "1 GET extra; " + LOST_UPDATE;

  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final InMemoryBuild correct = buggy.withoutBugs();
  private final Finding finding = buggy.recordFinding(LOST_UPDATE);
  private final AtomicInteger counter = new AtomicInteger();

  private Replayer failWhen(BiPredicate<List<Step>, ReplayMode> isBugOn) {
    return new SynchronousReplayer(
        (schedule, mode) ->
            (isBugOn.test(schedule, mode) ? buggy : correct).replaySchedule(schedule, mode).join());
  }

  private Replayer missFirstRuns(int missCount) {
    return failWhen((schedule, mode) -> counter.incrementAndGet() > missCount);
  }

  private static long countOperations(List<Step> schedule) {
    return schedule.stream().filter(step -> step.request().verb().isOperation()).count();
  }

  @ParameterizedTest
  @CsvSource({"0, CONFIRMED", "1, CONFIRMED", "2, FLAKY"})
  void findingNeedsNineOfTen(int missCount, Label expected) throws Exception {
    assertThat(Confirmation.confirmFinding(finding, missFirstRuns(missCount)))
        .isEqualTo(new Confirmation(expected, new ReplayCounts(10, 10 - missCount)));
  }

  @ParameterizedTest
  @CsvSource({"0, 20, CONFIRMED", "1, 40, CONFIRMED", "4, 40, CONFIRMED", "5, 20, FLAKY"})
  void caseNeedsTwentyOfTwentyOrThirtySixOfForty(int missCount, int runCount, Label expected)
      throws Exception {
    CaseSeries series =
        CaseSeries.runSeries(
            new TrialRunner(missFirstRuns(missCount)),
            buggy.getModel(),
            Recording.fromCounterexample(finding.counterexample()));

    assertThat(series.getLabel()).isEqualTo(expected);
    assertThat(series.getCounts()).isEqualTo(new ReplayCounts(runCount, runCount - missCount));
  }

  @ParameterizedTest
  @CsvSource({
    "4, 20, 20, 0.5, 20",
    "4, 40, 36, 0.5, 20",
    "4, 20, 10, 0.25, 49",
    "4, 20, 1, 0.05, 270",
    "40, 20, 20, 0.9, 6",
    "100, 20, 20, 0.99, 3",
    "259, 40, 39, 0.5, 20",
    "5000, 20, 20, 0.999, 2"
  })
  void repeatsFollowFromTheStatedFloor(
      int operationCount, int runs, int hits, double floor, int repeatCount) {
    Minimality minimality =
        RepeatPolicy.chooseMinimality(operationCount, new ReplayCounts(runs, hits));

    assertThat(minimality).isEqualTo(new Minimality(floor, 1e-6));
    assertThat(RepeatPolicy.countRepeats(minimality)).isEqualTo(repeatCount);
  }

  @Test
  void flakyRemovalIsFoundAndTheConfirmedParentIsOffered() throws Exception {
    Replayer replayer =
        failWhen(
            (schedule, mode) ->
                countOperations(schedule) > 4
                    || (mode == ReplayMode.FRESH && counter.incrementAndGet() % 2 == 0));

    Shrunk result = shrinkFinding(buggy.recordFinding(WITH_EXTRA_READ), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(4);
    assertThat(result.label()).isEqualTo(Label.FLAKY);
    assertThat(result.smallestConfirmed().counterexample().countOperations()).isEqualTo(5);
    assertThat(result.smallestConfirmed().replays()).isEqualTo(new ReplayCounts(20, 20));
  }

  @Test
  void gainThatOnlyAResetInstanceShowsIsDiscarded() throws Exception {
    Replayer replayer =
        failWhen(
            (schedule, mode) -> countOperations(schedule) > 4 || mode == ReplayMode.ACCELERATED);

    Shrunk result = shrinkFinding(buggy.recordFinding(WITH_EXTRA_READ), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(5);
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
  }

  @Test
  void divergedRemovalsGiveNoClaimOfMinimality() throws Exception {
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) ->
                countOperations(schedule) > 4
                    ? buggy.replaySchedule(schedule, mode).join()
                    : SynchronousReplayer.createDivergedReplay(
                        schedule, counter.incrementAndGet()));

    Shrunk result = shrinkFinding(buggy.recordFinding(WITH_EXTRA_READ), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(5);
    assertThat(result.minimality()).isNull();
  }

  @Test
  void replayHasThreeOutcomes() throws Exception {
    assertThat(replayOnce(buggy).outcome()).isEqualTo(Outcome.REPRODUCED);
    assertThat(replayOnce(correct).outcome()).isEqualTo(Outcome.ABSENT);
    assertThat(replayOnce(SynchronousReplayer.createDiverging()).outcome())
        .isEqualTo(Outcome.DIVERGED);
    assertThat(replayOnce(SynchronousReplayer.createCrashing()).outcome())
        .isEqualTo(Outcome.DIVERGED);
  }

  @Test
  void replayNamesTheFirstDivergentStep() throws Exception {
    ReplayReport report = replayOnce(correct);

    assertThat(report.runs()).hasSize(1);
    ReplayReport.Divergence divergence = report.runs().get(0).firstDivergence();
    assertThat(divergence.index()).isEqualTo(7);
    assertThat(divergence.actual().reply()).isNotEqualTo(divergence.expected().reply());
  }

  @Test
  void flakyCaseGetsMoreRunsBeforeItIsAbsent() throws Exception {
    ReplayReport report =
        new ReplaySeries(finding, missFirstRuns(10)).replayUntilReproduced(new ReplayCounts(20, 9));

    assertThat(report.outcome()).isEqualTo(Outcome.REPRODUCED);
    assertThat(report.runs()).hasSize(11);
  }

  private ReplayReport replayOnce(Replayer replayer) throws InterruptedException {
    return new ReplaySeries(finding, replayer).replayRuns(1, true);
  }
}
