package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.routing.RoutingDriver;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskInterceptionTest {
  @Test
  void instanceWithoutDiskFaultsIsNotIntercepted(@TempDir Path directory) throws Exception {
    TargetSpec spec =
        TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "")
            .withNodesAndFaults(1, List.of(FaultType.POWER_LOSS));
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(target, 0)) {
      assertThat(countWritesOfCommit(pool, pool.startFreshInstance())).isPositive();
      assertThat(countWritesOfCommit(pool, pool.startInstanceWithoutDiskFaults())).isZero();
    }
  }

  private static long countWritesOfCommit(InstancePool pool, Instance instance) throws Exception {
    try {
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance,
              TestTargets.parseSteps("1 BEGIN\n1 PUT x 1\n1 COMMIT"),
              ReplayObserver.NONE);
      assertThat(replay.firstDivergentStep()).isNegative();
      return ((RoutingDriver) instance.getDriver()).getDeployment().countDiskWrites();
    } finally {
      pool.discardInstance(instance);
    }
  }
}
