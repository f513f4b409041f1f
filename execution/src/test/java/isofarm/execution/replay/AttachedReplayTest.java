package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.target.Deployment;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.process.DirectoryInitializer;
import isofarm.target.process.ProcessLauncher;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttachedReplayTest {
  private final TargetSpec spec = TestTargets.createStandinSpec("--engine locking");

  private Reply replayForLastReply(InetSocketAddress address, boolean resetsData, List<Step> steps)
      throws InterruptedException {
    try (Target target = Targets.attachTarget(spec, address, resetsData);
        Instance instance = target.startInstance()) {
      return ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE)
          .steps()
          .get(steps.size() - 1)
          .reply();
    }
  }

  @Test
  void sandboxedScheduleIsReplayedOrRefused(@TempDir Path directory) throws InterruptedException {
    List<Step> steps = TestTargets.parseSteps("0 seed 1\n1 BEGIN\n1 COMMIT");
    try (ProcessLauncher launcher = new ProcessLauncher(spec, directory, false);
        Deployment server =
            launcher.startDeployment(
                spec.command(), DirectoryInitializer.EMPTY, started -> started)) {
      InetSocketAddress address = server.connectNode(1, (process, timeout) -> process.getAddress());
      try (Target target =
              Targets.attachTarget(spec.withExecution(ExecutionMode.SANDBOX), address, true);
          InstancePool pool = new InstancePool(target, 0);
          LocalReplayer replayer = new LocalReplayer(pool, 1)) {
        assertThat(catchThrowable(() -> replayer.runReplay(steps, ReplayMode.FRESH)))
            .satisfiesAnyOf(
                thrown -> assertThat(thrown).isNull(),
                thrown ->
                    assertThat(thrown)
                        .isInstanceOfAny(InvalidInputException.class, InconclusiveException.class));
      }
    }
  }

  @Test
  void clearStepRequiresReset(@TempDir Path directory) throws InterruptedException {
    List<Step> clear = List.of(new Step(0, new Action.Clear(), Reply.OK, 0));
    List<Step> read = TestTargets.parseSteps("1 BEGIN\n1 GET x");
    try (ProcessLauncher launcher = new ProcessLauncher(spec, directory, false);
        Deployment server =
            launcher.startDeployment(
                spec.command(), DirectoryInitializer.EMPTY, started -> started)) {
      InetSocketAddress address = server.connectNode(1, (process, timeout) -> process.getAddress());
      replayForLastReply(address, false, TestTargets.parseSteps("1 BEGIN\n1 PUT x 1\n1 COMMIT"));

      assertThatThrownBy(() -> replayForLastReply(address, false, clear))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("--reset");
      assertThat(replayForLastReply(address, false, read)).isEqualTo(new Reply.Value("1"));
      replayForLastReply(address, true, clear);
      assertThat(replayForLastReply(address, false, read)).isEqualTo(Reply.NIL);
    }
  }
}
