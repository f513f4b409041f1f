package isofarm.shrinker.cause;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreemptionConditionsTest {
  @ParameterizedTest
  @CsvSource({"2, true", "3, false", "4, true"})
  void sleepIsBackgroundWorkUnlessItsSuspensionHasTimedOut(int replyDelay, boolean isExpected) {
    List<Step> steps =
        List.of(
            new Step(1, Request.COMMIT, Reply.OK, replyDelay),
            new Step(0, new Action.Preempt(1, "atomic:1", 1, false, List.of()), Reply.OK, 0),
            new Step(0, new Action.Sleep(1100), Reply.OK, 0),
            new Step(2, Request.COMMIT, Reply.OK, 0),
            new Step(0, new Action.ResumeThread(1), Reply.OK, 0));

    assertThat(overlapsBackgroundWork(steps)).isEqualTo(isExpected);
  }

  @Test
  void sleepBeforeTheSuspensionIsNoBackgroundWork() {
    assertThat(
            overlapsBackgroundWork(
                List.of(
                    new Step(0, new Action.Sleep(1100), Reply.OK, 0),
                    new Step(1, Request.COMMIT, Reply.OK, 3),
                    new Step(
                        0, new Action.Preempt(1, "atomic:1", 1, false, List.of()), Reply.OK, 0),
                    new Step(2, Request.COMMIT, Reply.OK, 0),
                    new Step(0, new Action.ResumeThread(1), Reply.OK, 0))))
        .isFalse();
  }

  @Test
  void suspensionWithoutAStepInsideOverlapsBackgroundWork() {
    assertThat(
            overlapsBackgroundWork(
                List.of(
                    new Step(1, Request.COMMIT, Reply.OK, 2),
                    new Step(
                        0, new Action.Preempt(1, "atomic:1", 1, false, List.of()), Reply.OK, 0),
                    new Step(0, new Action.ResumeThread(1), Reply.OK, 0))))
        .isTrue();
  }

  private static boolean overlapsBackgroundWork(List<Step> steps) {
    return PreemptionConditions.overlapsBackgroundWork(
        Schedule.fromSteps(steps), Suspension.listSuspensions(steps).get(0));
  }
}
