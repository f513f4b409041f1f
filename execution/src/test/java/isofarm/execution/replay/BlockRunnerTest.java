package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import isofarm.execution.TestTargets;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockRunnerTest {
  @Test
  void healthCheckAfterALostOuterConnectionResumesTheThread(@TempDir Path directory)
      throws Exception {
    Path script = Path.of(getClass().getResource("/event_loop_server.py").toURI());
    List<String> command = List.of("python3", "-S", script.toString(), "{port}");
    List<Step> steps =
        TestTargets.parseSteps("1 BEGIN\n2 BEGIN\n1 DELETE x &\n2 PUT y 1\n2 COMMIT");
    RepetitionSource source = new RepetitionSource();
    try (Target target =
            Targets.openTarget(TestTargets.createSpec(command, Duration.ofSeconds(20)), directory);
        Instance instance = target.startInstance();
        BlockRunner runner = new BlockRunner(instance, source, source)) {
      for (int index = 0; index < 500; index++) {
        assertThat(runner.runRepetition(steps, ReplayObserver.NONE).isComplete()).isTrue();
      }
      // A machine may forbid ptrace(2).
      assumeTrue(runner.getRaceCounts().suspensionCount() > 0);
    }
  }
}
