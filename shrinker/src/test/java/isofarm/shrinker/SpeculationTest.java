package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.shrinker.trial.ReplayEvaluator;
import isofarm.shrinker.trial.Trial;
import isofarm.standin.engine.Bug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the sequential rounds of replays in a reduction that may use idle slots. */
class SpeculationTest {
  private static final Duration SLOW = Duration.ofSeconds(1);

  private record Result(ReducedFinding reduced, ReplayCost cost, SimulatedSlots slots) {}

  /** The bug needs a kill and two earlier writes, and occurs under {@code rate} of the seeds. */
  private static Result reduceFinding(double rate, int idleCount, Duration replayTime)
      throws InterruptedException {
    return reduceFinding(
        List.of(new Action.Kill(1), new Action.Start(1)),
        2,
        steps -> countKills(steps) > 0 && countWrites(steps) >= 4 ? rate : 0,
        idleCount,
        replayTime);
  }

  private static Result reduceFinding(
      List<Action> actions,
      int fillerCount,
      ToDoubleFunction<List<Step>> rate,
      int idleCount,
      Duration replayTime)
      throws InterruptedException {
    SeededBuild build = new SeededBuild(InMemoryBuild.withBugs(Bug.LOST_UPDATE), 1, rate);
    Finding finding = build.recordFinding(actions, createFiller("row", fillerCount) + LOST_UPDATE);
    Replayer exact =
        new SynchronousReplayer(
            (schedule, mode) -> build.replaySchedule(schedule, ReplayMode.FRESH).join());
    SimulatedSlots slots = new SimulatedSlots(exact, idleCount, unused -> replayTime);
    Shrinker shrinker = Shrunk.createShrinker(finding, slots, ShrinkListener.NONE);
    return new Result(
        shrinker.reduceFinding(finding.counterexample(), 0).orElseThrow(),
        shrinker.getCost(),
        slots);
  }

  private static long countKills(List<Step> steps) {
    return steps.stream().filter(step -> step.action() instanceof Action.Kill).count();
  }

  private static long countWrites(List<Step> steps) {
    return steps.stream()
        .filter(step -> step.isOperation() && step.request().verb().isWrite())
        .count();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.5})
  void idleSlotsGiveTheSameResultInFewerRounds(double rate) throws Exception {
    Result serial = reduceFinding(rate, 0, SLOW);
    Result parallel = reduceFinding(rate, 100, SLOW);

    assertThat(parallel.reduced()).isEqualTo(serial.reduced());
    assertThat(parallel.cost()).isEqualTo(serial.cost());
    assertThat(serial.slots().getSubmittedCount()).isEqualTo(serial.cost().replayCount());
    assertThat(parallel.slots().getElapsedTime())
        .isLessThan(serial.slots().getElapsedTime().dividedBy(2));
  }

  @Test
  void fastReplaysAreNotPrefetchedOnceTheirTimeIsKnown() throws Exception {
    Result result = reduceFinding(1, 100, Duration.ofMillis(1));

    // Each of the two modes has a first replay, beside which four others may start.
    assertThat((long) result.slots().getSubmittedCount())
        .isLessThanOrEqualTo(result.cost().replayCount() + 8);
  }

  @Test
  void manyRepetitionsOfAFastReplayRunSideBySide() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Recording recording =
        Recording.fromCounterexample(build.recordFinding(LOST_UPDATE).counterexample());
    Duration replayTime = Duration.ofMillis(10);
    SimulatedSlots slots = new SimulatedSlots(build.withoutBugs(), 100, unused -> replayTime);
    Trial trial =
        new Trial(
            recording.schedule(),
            new FailureMatcher(build.getModel(), recording, Criterion.SIGNATURE),
            SequentialTest.forAbsence(0.01, 0.05),
            2);

    assertThat(new ReplayEvaluator(slots).runTrial(trial, ReplayMode.ACCELERATED)).isEmpty();

    assertThat(slots.getSubmittedCount()).isEqualTo(trial.getCounts().runs()).isEqualTo(299);
    assertThat(slots.getElapsedTime()).isLessThan(replayTime.multipliedBy(30));
  }

  @Test
  void idleSlotsFindTheNeededNumberOfWritesInFewRounds() throws Exception {
    List<Action> restart = List.of(new Action.Kill(1), new Action.Start(1));
    ToDoubleFunction<List<Step>> rate =
        steps -> countKills(steps) > 0 && countWrites(steps) >= 77 ? 1 : 0;

    Result result = reduceFinding(restart, 400, rate, 100, SLOW);

    assertThat(countWrites(result.reduced().counterexample().steps())).isEqualTo(77);
    assertThat(result.slots().getElapsedTime()).isLessThan(SLOW.multipliedBy(25));
  }

  @Test
  void publicationTakesFewerRoundsThanItRemovesScatteredTransactions() throws Exception {
    List<String> neededValues =
        IntStream.range(0, 100).mapToObj(index -> "row" + 2 * index).toList();
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Replayer replayer =
        build.failWhen(
            (steps, mode) ->
                steps.stream()
                    .filter(Step::isOperation)
                    .map(step -> step.request().second())
                    .toList()
                    .containsAll(neededValues));
    Finding finding = build.recordFinding(createFiller("row", 200) + LOST_UPDATE);
    SimulatedSlots slots = new SimulatedSlots(replayer, 100, unused -> SLOW);
    Counterexample start = finding.counterexample();

    MinimalCase minimal =
        Shrunk.createShrinker(finding, slots, ShrinkListener.NONE)
            .publishCase(
                start, new ReducedFinding(start, CauseClassifier.guessCause(start)), null, 0)
            .orElseThrow();

    assertThat(minimal.schedule().counterexample().countOperations()).isEqualTo(104);
    assertThat(slots.getElapsedTime()).isLessThan(SLOW.multipliedBy(100));
  }

  @Test
  void publicationReducesAShortSandboxedScheduleWhoseRemovalsKeepFailing() throws Exception {
    SeededBuild build =
        new SeededBuild(
            InMemoryBuild.withBugs(Bug.LOST_UPDATE), 1, steps -> countKills(steps) > 0 ? 1 : 0);
    Finding finding =
        build.recordFinding(
            List.of(new Action.Kill(1), new Action.Start(1)),
            createFiller("row", 15) + LOST_UPDATE);
    SimulatedSlots slots = new SimulatedSlots(build, 100, unused -> SLOW);
    Counterexample start = finding.counterexample();

    MinimalCase minimal =
        Shrunk.createShrinker(finding, slots, ShrinkListener.NONE)
            .publishCase(
                start, new ReducedFinding(start, CauseClassifier.guessCause(start)), null, 0)
            .orElseThrow();

    assertThat(minimal.schedule().counterexample().countOperations()).isEqualTo(4);
    assertThat(slots.getElapsedTime()).isLessThan(SLOW.multipliedBy(50));
  }

  @Test
  void manyOutagesAndSleepsGoInChunksOnOneSlot() throws Exception {
    Action.Kill powerLoss = new Action.Kill(1, /* losesPower= */ true);
    List<Action> actions = new ArrayList<>();
    for (int index = 0; index < 68; index++) {
      actions.add(index == 0 ? powerLoss : new Action.Kill(1));
      actions.addAll(List.of(new Action.Start(1), new Action.Sleep(150_000)));
    }
    ToDoubleFunction<List<Step>> rate =
        steps ->
            steps.stream().map(Step::action).anyMatch(powerLoss::equals)
                    && FaultEdits.countSleepMillis(Schedule.fromSteps(steps)) >= 20_000
                ? 1
                : 0;

    Result result = reduceFinding(actions, 0, rate, 0, SLOW);

    assertThat(countKills(result.reduced().counterexample().steps())).isOne();
    assertThat(result.cost().replayCount()).isLessThan(100);
  }
}
