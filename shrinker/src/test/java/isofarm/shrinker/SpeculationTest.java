package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Finding;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.standin.engine.Bug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the sequential rounds of replays in a reduction that may use idle slots. */
class SpeculationTest {
  private static final Duration SLOW = Duration.ofSeconds(1);

  private record Result(ReducedFinding reduced, ReplayCost cost, SimulatedSlots slots) {}

  /**
   * The bug needs a kill and four of the earlier writes, and occurs under {@code rate} of seeds.
   */
  private static Result reduceFinding(double rate, int idleCount, Duration replayTime)
      throws InterruptedException {
    SeededBuild build =
        new SeededBuild(
            InMemoryBuild.withBugs(Bug.LOST_UPDATE), 1, steps -> hasTrigger(steps) ? rate : 0);
    Finding finding =
        build.recordFinding(
            List.of(new Action.Kill(1), new Action.Start(1)), createFiller("row", 4) + LOST_UPDATE);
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

  private static boolean hasTrigger(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.action() instanceof Action.Kill)
        && steps.stream()
                .filter(step -> step.isOperation() && step.request().verb().isWrite())
                .count()
            >= 6;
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

    // Each of the two modes has a first replay, beside which three others may start.
    assertThat((long) result.slots().getSubmittedCount())
        .isLessThanOrEqualTo(result.cost().replayCount() + 6);
  }
}
