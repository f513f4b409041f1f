package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A target that prints a harmless warning with the text of ENOSPC, and exits at its restart. */
class RestartWarningTest {
  @TempDir private Path directory;

  private Replay replayRestart(String restartMessage) throws Exception {
    return replayRestart(restartMessage, 0);
  }

  /** Each start prints {@code lineCount} lines before its warning. */
  private Replay replayRestart(String restartMessage, int lineCount) throws Exception {
    String script =
        "seq "
            + lineCount
            + "; echo \"[$$] inotify: No space left on device\"; [ -e \"$4/log\" ] && echo \"$0\"; exec \"$@\"";
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, restartMessage));
    command.addAll(
        TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "exit-at-restart").command());
    TargetSpec spec =
        TestTargets.createSpec(command, TestTargets.LONG_TIMEOUT)
            .withNodesAndFaults(1, List.of(FaultType.KILL));
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance()) {
      return ScheduleReplay.replaySchedule(
          instance, TestTargets.parseSteps("0 kill 1\n0 start 1"), ReplayObserver.NONE);
    }
  }

  @Test
  void repeatedWarningDoesNotExplainACrash() throws Exception {
    assertThat(replayRestart("assertion failed").failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 7"));
  }

  @Test
  void repeatedWarningInATruncatedLogDoesNotExplainACrash() throws Exception {
    assertThat(replayRestart("assertion failed", 20_000).failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 7"));
  }

  @Test
  void newMessageOfAFullDiskDoesNotExplainACrash() throws Exception {
    assertThat(replayRestart("write: No space left on device").failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 7"));
  }
}
