package isofarm.scheduler.execution;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.step.Step;
import isofarm.scheduler.replay.LocalReplayer;
import isofarm.scheduler.replay.Replay;
import isofarm.scheduler.replay.ReplayMode;
import isofarm.standin.StandinCommand;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ExecutorTest {
  @TempDir Path workDirectory;

  @ParameterizedTest
  @ValueSource(strings = {"serializable", "locking"})
  void oneSeedGivesOneScheduleThatReplaysExactly(String engine) throws Exception {
    TargetSpec spec = TargetSpec.forCommand(StandinCommand.build("--engine", engine));
    try (Target target = Targets.openTarget(spec, workDirectory);
        InstancePool pool = new InstancePool(target, 1);
        LocalReplayer replayer = new LocalReplayer(pool, 2)) {
      List<Step> first = null;
      for (int run = 0; run < 3; run++) {
        Instance instance = pool.acquireFreshInstance();
        Executor executor =
            new Executor(
                instance, new RandomTransactionSource(1, IsolationLevel.SERIALIZABLE, 8, 6, 2000));
        executor.executeAllSteps();
        pool.releaseInstance(instance);
        assertThat(executor.getFailure()).isNull();
        first = first == null ? executor.getSteps() : first;
        assertThat(executor.getSteps()).isEqualTo(first);
      }
      for (ReplayMode mode : ReplayMode.values()) {
        Replay replay = replayer.replaySchedule(first, mode).get();
        assertThat(replay.steps()).isEqualTo(first);
        assertThat(replay.firstDivergentStep()).isEqualTo(-1);
      }
    }
  }
}
