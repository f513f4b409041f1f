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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallSweepTest {
  /** Simulates a build whose commit makes {@code callCount} calls. */
  private static List<Step> replayCommit(Action.FaultStart fault, int callCount) {
    Step step = new Step(0, fault, Reply.OK, 0);
    boolean occurs = DiskFaultEdits.getCallPosition(step) <= callCount;
    boolean isKill = fault instanceof Action.Kill;
    return List.of(
        step.withEffects(occurs && !isKill ? List.of("failed a write") : List.of()),
        new Step(1, Request.COMMIT, occurs && isKill ? Reply.CLOSED : Reply.OK, 0),
        new Step(0, fault.createEnd(), Reply.OK, 0));
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 40", "true, 30, 2", "false, 1, 40", "false, 30, 2"})
  void sweepCoversEachCallOfTheTestedBuildAndThenEnds(
      boolean isKill, int storedPosition, int callCount) throws Exception {
    Action.FaultStart fault =
        isKill
            ? new Action.Kill(1, /* losesPower= */ false, storedPosition)
            : new Action.DiskError(1, Action.DiskError.Kind.FAIL_WRITE, storedPosition - 1, 1);

    List<Schedule> schedules =
        CallSweep.listSchedules(
            Schedule.fromSteps(replayCommit(fault, storedPosition)),
            schedule -> replayCommit((Action.FaultStart) schedule.getStep(0).action(), callCount));

    assertThat(schedules)
        .extracting(schedule -> DiskFaultEdits.getCallPosition(schedule.getStep(0)))
        .containsAll(IntStream.rangeClosed(1, callCount).boxed().toList())
        .hasSizeLessThanOrEqualTo(2 * Math.max(storedPosition, callCount));
  }
}
