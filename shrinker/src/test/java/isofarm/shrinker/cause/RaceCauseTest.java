package isofarm.shrinker.cause;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Cause;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaceCauseTest {
  private static final Request GET = new Request(Verb.GET, "a", "");
  private static final Request SCAN = new Request(Verb.SCAN, "a", "b");
  private static final Request PUT = new Request(Verb.PUT, "a", "1");

  @Test
  void titleNamesBothStatements() {
    assertThat(formatCause(SCAN, PUT).title())
        .isEqualTo("crash; needs a write that races with a scan");
  }

  @Test
  void groupIgnoresWhichStatementWasSuspendedAndHowItReads() {
    assertThat(formatCause(SCAN, PUT).key())
        .isEqualTo(formatCause(PUT, GET).key())
        .isNotEqualTo(formatCause(SCAN, Request.COMMIT).key());
  }

  private static Cause formatCause(Request outer, Request inner) {
    List<Step> steps = List.of(new Step(1, outer, Reply.OK, 0), new Step(2, inner, Reply.OK, 0));
    return RaceCause.formatCause(
        new RaceBlock(RaceBlock.markRace(steps, 0, 2), new Action.Repeat(20, 1, 0)),
        new TargetFailure.Crash("the target exited"));
  }
}
