package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import isofarm.target.Deployment;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.routing.RoutingDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(replay.steps()).map(step -> step.withEffects(List.of())).isEqualTo(parseSteps(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "; 0 start 1; 0 await 1"})
  void deferredKillHasAnEffectOnlyIfItReachesItsCount(String recovery) throws Exception {
    String text = "0 killafter 1 %d; 1 BEGIN; 1 PUT x 1" + recovery;

    assertThat(replaySteps(1, "", parseSteps(text.formatted(2))).steps().get(0).effects())
        .containsExactly("occurred after the node's output 2");
    assertThat(replaySteps(1, "", parseSteps(text.formatted(100))).steps().get(0).effects())
        .isEmpty();
  }

  /** A retest learns from the effects how many calls the build makes. */
  @Test
  void attachingSqlKeepsEffects() throws Exception {
    List<Step> steps =
        List.of(parseSteps("0 killafter 1 2").get(0).withEffects(List.of("occurred")));
    try (Target target =
            Targets.openTarget(
                TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, ""), directory);
        Instance instance = target.startInstance()) {
      assertThat(ScheduleReplay.attachSql(instance, steps)).isEqualTo(steps);
    }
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void killDuringARecoveryIsNoCrash(int outputCount) throws Exception {
    assertSameSteps(
        1,
        "0 kill 1; 0 start 1; 0 killafter 1 %d; 0 await 1 1000; 0 start 1; 0 await 1; 1 BEGIN"
            .formatted(outputCount));
  }

  @Test
  void seedStepGetsTheYieldPointsOfItsOwnBuild() throws Exception {
    List<Step> schedule = parseSteps("0 seed 1; 1 BEGIN; 1 GET x -> nil");

    Replay first = replayOnNewLauncher(schedule);
    List<String> points = SandboxSteps.findSeedAction(first.steps()).orElseThrow().yieldPoints();
    String foreignPoint = points.get(0).replaceFirst("#.*", "#1");
    Replay onOtherBuild =
        replayOnNewLauncher(
            SandboxSteps.replaceSeed(schedule, new Action.Seed(1, List.of(foreignPoint))));

    assertThat(points).singleElement().asString().startsWith("libc.so");
    assertThat(first.traceHash())
        .isNotNull()
        .isEqualTo(replayOnNewLauncher(first.steps()).traceHash());
    assertThat(SandboxSteps.findSeedAction(onOtherBuild.steps()).orElseThrow().yieldPoints())
        .containsExactlyInAnyOrder(foreignPoint, points.get(0));
  }

  private Replay replayOnNewLauncher(List<Step> steps) throws Exception {
    try (Target target =
            Targets.openTarget(
                TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "spin"), directory);
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      return replayer.runReplay(steps, ReplayMode.FRESH);
    }
  }

  @Test
  void memoryOfAnInstanceIncludesItsProcessesAndItsFiles() throws Exception {
    try (Target target =
            Targets.openTarget(
                TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "")
                    .withExecution(ExecutionMode.SANDBOX),
                directory);
        Instance instance = target.startInstance(1)) {
      Deployment deployment = ((RoutingDriver) instance.getDriver()).getDeployment();
      long startBytes = deployment.measureMemoryBytes();
      Files.write(deployment.getDataDirectory(1).resolve("table"), new byte[8 << 20]);

      assertThat(startBytes).isBetween(2L << 20, 200L << 20);
      assertThat(deployment.measureMemoryBytes() - startBytes).isBetween(8L << 20, 9L << 20);
    }
  }

  @Test
  void exitBeforeADeferredKillIsCrash() throws Exception {
    assertThat(
            replaySteps(1, "exit-at-get", parseSteps("1 BEGIN; 0 killafter 1 5; 1 GET x"))
                .failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 6"));
  }

  @Test
  void injectedFullDiskDoesNotExplainACrashAfterItsRepair() throws Exception {
    List<Step> steps = new ArrayList<>(parseSteps("1 BEGIN; 1 PUT x 1; 1 COMMIT; 0 await 1"));
    Action.DiskError error = new Action.DiskError(1, Action.DiskError.Kind.FILL_DISK, 0, 100);
    steps.add(0, new Step(0, error, Reply.OK, 0));
    steps.add(4, new Step(0, error.createEnd(), Reply.OK, 0));
    TargetSpec spec =
        TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "exit-at-restart")
            .withNodesAndFaults(1, List.of(FaultType.DISK_ERROR))
            .withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance(1)) {
      Replay replay = ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE);

      assertThat(instance.readLog()).contains("No space left on device");
      assertThat(replay.failures()).singleElement().isInstanceOf(TargetFailure.Crash.class);
    }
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
