package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps that only the sandbox can execute, and the exactness of new recordings. */
class SandboxFaultTest {
  @TempDir private Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private static List<Step> parseSteps(String text) {
    return TestTargets.parseSteps(text.replace(';', '\n'));
  }

  private Replay replaySteps(int nodeCount, String option, List<Step> steps) throws Exception {
    try (Target target =
            Targets.openTarget(
                TestTargets.createMirrorSpec(nodeCount, TestTargets.LONG_TIMEOUT, option)
                    .withExecution(ExecutionMode.SANDBOX),
                directory);
        Instance instance = target.startInstance(1)) {
      return ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE)
          .withTraceHash(instance.getTraceHash());
    }
  }

  private void assertSameSteps(int nodeCount, String text) throws Exception {
    Replay replay = replaySteps(nodeCount, "", parseSteps(text));

    assertThat(replay.failures()).isEmpty();
    assertThat(replay.steps()).isEqualTo(parseSteps(text));
  }

  @Test
  void deferredKillFollowsItsOutputs() throws Exception {
    assertSameSteps(
        1,
        """
        1 BEGIN; 0 killafter 1 2; 1 PUT x 1; 1 PUT y 1; 1 COMMIT -> -CLOSED
        0 start 1; 0 await 1; 2 BEGIN; 2 GET x -> nil
        """);
  }

  @Test
  void startCompletesADeferredKill() throws Exception {
    assertSameSteps(
        1,
        """
        0 killafter 1 100; 1 BEGIN; 1 PUT x 1; 1 COMMIT; 2 BEGIN; 0 start 1; 0 await 1
        2 GET x -> -CLOSED; 3 BEGIN; 3 GET x -> 1
        """);
  }

  @Test
  void exitBeforeADeferredKillIsCrash() throws Exception {
    assertThat(
            replaySteps(1, "exit-at-get", parseSteps("1 BEGIN; 0 killafter 1 5; 1 GET x"))
                .failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 6"));
  }

  @Test
  void otherConnectionOvertakesADelayedMessage() throws Exception {
    assertSameSteps(
        2,
        """
        3 connect 2; 0 delaymessage 1 2; 1 BEGIN; 1 PUT x 1; 1 COMMIT ~7
        2 BEGIN; 2 PUT y 2; 2 COMMIT; 3 BEGIN; 3 GET x -> nil; 3 GET y -> 2
        0 heal 1 2; 3 GET x -> 1
        """);
  }

  @Test
  void recordingShowsAnExpiredWaitAndReplaysExactly() throws Exception {
    Replay first =
        replaySteps(
            2,
            "",
            parseSteps("0 seed 1; 0 stall 1 2; 1 BEGIN; 1 PUT x 1; 1 COMMIT; 2 BEGIN; 0 heal 1 2"));
    Replay second = replaySteps(2, "", first.steps());

    assertThat(first.steps().get(5).action()).isInstanceOf(Action.Sleep.class);
    assertThat(second.steps()).isEqualTo(first.steps());
    assertThat(second.traceHash()).isNotNull().isEqualTo(first.traceHash());
  }
}
