package isofarm.shrinker.retest;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.DiskFaultEdits;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CallSweepTest {
  /** Simulates a build that makes {@code callCount} calls, none of which a client sees. */
  private static List<Step> replayCommit(Action.FaultStart fault, int callCount) {
    Step step = new Step(0, fault, Reply.OK, 0);
    String effect =
        fault instanceof Action.Kill ? "occurred after the node's output" : "failed a write";
    return List.of(
        step.withEffects(
            DiskFaultEdits.getCallPosition(step) <= callCount ? List.of(effect) : List.of()),
        new Step(1, Request.COMMIT, Reply.OK, 0),
        new Step(0, fault.createEnd(), Reply.OK, 0));
  }

  private static CallSweep measureSweep(boolean isKill, int storedPosition, int callCount)
      throws InterruptedException {
    Action.FaultStart fault =
        isKill
            ? new Action.Kill(1, /* losesPower= */ false, storedPosition)
            : new Action.DiskError(1, Action.DiskError.Kind.FAIL_WRITE, storedPosition - 1, 1);
    return CallSweep.measureSweep(
        Schedule.fromSteps(replayCommit(fault, storedPosition)),
        CallSweep.RETEST_MESSAGE_COUNT,
        schedule -> replayCommit((Action.FaultStart) schedule.getStep(0).action(), callCount));
  }

  @Test
  void stallIsTriedAfterFewerAndAfterMoreMessages() throws Exception {
    Action.Stall stall = new Action.Stall(1, 2, 1);
    Schedule stored = Schedule.fromSteps(replayCommit(stall, 0));

    CallSweep sweep =
        CallSweep.measureSweep(stored, CallSweep.RETEST_MESSAGE_COUNT, Schedule::getSteps);

    assertThat(sweep.isComplete()).isTrue();
    assertThat(sweep.schedules())
        .extracting(schedule -> schedule.getStep(0).action())
        .contains(new Action.Stall(1, 2, 0), new Action.Stall(1, 2, 2), new Action.Stall(1, 2, 9));
  }

  @Test
  @ExpectedToFail(value = "raced-power-loss-is-called-fixed", withExceptions = AssertionError.class)
  void powerLossDuringARacedCommitIsTriedAtItsCalls() throws Exception {
    Action.Kill loss = new Action.Kill(1, /* losesPower= */ true, 0);
    Schedule stored =
        Schedule.fromSteps(
            List.of(
                new Step(1, Request.COMMIT, Reply.CLOSED, 1, /* raced= */ true, null),
                new Step(0, loss, Reply.OK, 0),
                new Step(0, loss.createEnd(), Reply.OK, 0)));

    CallSweep sweep =
        CallSweep.measureSweep(stored, CallSweep.RETEST_MESSAGE_COUNT, Schedule::getSteps);

    assertThat(sweep.schedules()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1, 40",
    "true, 30, 2",
    "false, 1, 40",
    "false, 30, 2",
    "true, 3, 1000",
    "false, 3, 1000"
  })
  void sweepCoversEachCallOfTheTestedBuildAndThenEnds(
      boolean isKill, int storedPosition, int callCount) throws Exception {
    CallSweep sweep = measureSweep(isKill, storedPosition, callCount);

    assertThat(sweep.isComplete()).isTrue();
    assertThat(sweep.schedules())
        .extracting(schedule -> DiskFaultEdits.getCallPosition(schedule.getStep(0)))
        .startsWith(storedPosition)
        .containsAll(IntStream.rangeClosed(1, callCount).boxed().toList())
        .hasSizeLessThanOrEqualTo(2 * Math.max(storedPosition, callCount));
  }
}
