package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.StartSeed;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotReplayTest {
  private static final String STEPS =
      "1 BEGIN; 1 GET x; 1 PUT x 1; 1 COMMIT; 0 kill 1; 0 start 1; 0 await 1; 2 BEGIN; 2 GET x";

  @TempDir private Path directory;

  private record Run(boolean isRestored, List<Step> steps, String traceHash, String log) {}

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private static List<Step> parseSteps(String text) {
    return TestTargets.parseSteps(text.replace(';', '\n'));
  }

  private Target openTarget(TargetSpec spec) {
    return Targets.openTarget(
        spec.withNodesAndFaults(spec.nodes(), List.of(FaultType.KILL))
            .withExecution(ExecutionMode.SANDBOX),
        directory);
  }

  private static TargetSpec createMirrorSpec(String option) throws Exception {
    return TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, option);
  }

  private static Run runSteps(InstancePool pool, StartSeed seed) throws Exception {
    Instance instance = pool.startSandboxedInstance(seed);
    try {
      Replay replay =
          ScheduleReplay.replaySchedule(instance, parseSteps(STEPS), ReplayObserver.NONE);
      assertThat(replay.failures()).isEmpty();
      return new Run(
          instance.isRestored(), replay.steps(), instance.getTraceHash(), instance.readLog());
    } finally {
      pool.releaseInstance(instance);
    }
  }

  /**
   * Returns for each of four seeds whether it ran on a snapshot. Each must equal its real start.
   */
  private List<Boolean> compareWithRealStarts(TargetSpec spec) throws Exception {
    List<Boolean> restorations = new ArrayList<>();
    try (Target target = openTarget(spec);
        InstancePool pool = new InstancePool(target, 0)) {
      for (int seed = 1; seed <= 4; seed++) {
        Run run = runSteps(pool, new StartSeed(seed));
        assertThat(runSteps(pool, new StartSeed(seed).withRealStart(true)))
            .isEqualTo(new Run(false, run.steps(), run.traceHash(), run.log()));
        restorations.add(run.isRestored());
      }
    }
    return restorations;
  }

  @Test
  void restoredRunsEqualRealStartsUnderEachSeed() throws Exception {
    assertThat(compareWithRealStarts(createMirrorSpec("random")))
        .containsExactly(false, true, true, true);
  }

  @Test
  void targetThatCannotBeSavedGetsRealStarts() throws Exception {
    List<String> command =
        Stream.concat(
                Stream.of("sh", "-c", "exec \"$@\" 9</proc/self/environ", "sh"),
                createMirrorSpec("").command().stream())
            .toList();

    assertThat(compareWithRealStarts(TestTargets.createSpec(command, TestTargets.LONG_TIMEOUT)))
        .containsOnly(false);
  }

  @Test
  void spinAfterARestartDoesNotPreventSnapshots() throws Exception {
    try (Target target = openTarget(createMirrorSpec("spin-after-restart"));
        InstancePool pool = new InstancePool(target, 0)) {
      List<Boolean> restorations = new ArrayList<>();
      for (int seed = 1; seed <= 6; seed++) {
        Instance instance = pool.startSandboxedInstance(new StartSeed(seed, List.of(), false));
        restorations.add(instance.isRestored());
        pool.releaseInstance(instance);
      }

      assertThat(restorations).startsWith(false).endsWith(true);
    }
  }

  @Test
  void acceleratedReplayIsTheExecutionOfARealStart() throws Exception {
    List<Step> schedule = parseSteps("0 seed 5; " + STEPS);
    try (Target target = openTarget(createMirrorSpec("random"));
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      Replay real = replayer.runReplay(schedule, ReplayMode.REAL_START);
      assertThat(real.traceHash()).isNotNull();
      for (int count = 0; count < 3; count++) {
        assertThat(replayer.runReplay(schedule, ReplayMode.ACCELERATED).traceHash())
            .isEqualTo(real.traceHash());
      }
    }
  }

  @Test
  void closedTargetLeavesNoSnapshotProcess() throws Exception {
    List<ProcessHandle> earlier = ProcessHandle.current().descendants().toList();
    try (Target target = openTarget(createMirrorSpec(""));
        InstancePool pool = new InstancePool(target, 0)) {
      runSteps(pool, new StartSeed(1));
      assertThat(runSteps(pool, new StartSeed(2)).isRestored()).isTrue();
    }

    assertThat(ProcessHandle.current().descendants().filter(ProcessHandle::isAlive))
        .isSubsetOf(earlier);
  }
}
