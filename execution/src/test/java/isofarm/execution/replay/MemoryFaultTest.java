package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No fault and no limit of the sandbox excuses a memory fault of fault_server.c. */
class MemoryFaultTest {
  private static final String PAUSE = "0 pause 1; 0 sleep 300; 0 resume 1; 0 await 1; ";
  private static final TargetFailure SEGMENTATION_FAULT =
      new TargetFailure.Crash("the target exited with code 139 (signal 11)");

  @TempDir private static Path directory;
  private static Path program;
  private Map<Excuse, Long> excuseCounts;

  @BeforeAll
  static void compileServer() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    program = TestTargets.compileServer("fault_server.c", directory);
  }

  private static List<Step> parseSteps(String text) {
    return TestTargets.parseSteps(text.replace(';', '\n'));
  }

  private List<TargetFailure> replaySteps(String behavior, List<Step> steps) throws Exception {
    TargetSpec spec =
        TestTargets.createSpec(
                List.of(program.toString(), "{port}", "{data_dir}", behavior),
                TestTargets.LONG_TIMEOUT)
            .withNodesAndFaults(1, List.of(FaultType.PAUSE, FaultType.DISK_ERROR))
            .withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance(1)) {
      Replay replay =
          ScheduleReplay.replayOnce(
              instance,
              steps,
              ReplayObserver.NONE,
              AdaptiveTimeout.forSingleRun(),
              IntUnaryOperator.identity());
      excuseCounts = instance.getExcuses().takeCounts();
      return replay.failures();
    }
  }

  private List<TargetFailure> replayDiskError(String behavior, String key) throws Exception {
    List<Step> steps = new ArrayList<>(parseSteps("1 BEGIN; 1 PUT " + key + " 1; 0 await 1"));
    Action.DiskError error = new Action.DiskError(1, Action.DiskError.Kind.FAIL_WRITE, 0, 1);
    steps.add(0, new Step(0, error, Reply.OK, 0));
    steps.add(3, new Step(0, error.createEnd(), Reply.OK, 0));
    return replaySteps(behavior, steps);
  }

  @ParameterizedTest
  @CsvSource({"background, segv", "plain, child", "dump, segv", "dump-in-child, segv"})
  void faultOfAnyProcessIsAnOrdinaryCrashAfterAPause(String behavior, String key) throws Exception {
    assertThat(replaySteps(behavior, parseSteps(PAUSE + "1 BEGIN; 1 GET " + key)))
        .containsExactly(SEGMENTATION_FAULT);
  }

  @Test
  void faultOfAChildIsTheTargetsAlthoughNativeReplaysPass() throws Exception {
    List<String> command = List.of(program.toString(), "{port}", "{data_dir}", "plain");
    TargetSpec spec =
        TestTargets.createSpec(command, TestTargets.LONG_TIMEOUT)
            .withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance(1)) {
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance, parseSteps("1 BEGIN; 1 GET child"), ReplayObserver.NONE);

      assertThat(replay.failures()).containsExactly(SEGMENTATION_FAULT);
    }
  }

  @ParameterizedTest
  @CsvSource({"child, true", "segv, false"})
  void serverBehindAShellSurvivesOnlyTheFaultOfItsChild(String key, boolean survives)
      throws Exception {
    List<String> command =
        List.of(
            "sh",
            "-c",
            "\"$@\"; exit $?",
            "sh",
            program.toString(),
            "{port}",
            "{data_dir}",
            "plain");
    TargetSpec spec =
        TestTargets.createSpec(command, TestTargets.LONG_TIMEOUT)
            .withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance(1)) {
      var unused =
          ScheduleReplay.replaySchedule(
              instance, parseSteps("1 BEGIN; 1 GET " + key), ReplayObserver.NONE);

      assertThat(instance.survivesMemoryFault()).isEqualTo(survives);
    }
  }

  /** A run that ends at its time limit has no final health check. */
  @Test
  void faultOfAChildEndsTheRunAtItsStatement() throws Exception {
    assertThat(replaySteps("plain", parseSteps("1 BEGIN; 1 GET child; 1 GET exit")))
        .containsExactly(SEGMENTATION_FAULT);
  }

  @ParameterizedTest
  @CsvSource({"abort, (signal 6)", "report, signed integer overflow"})
  void failureBeforeAnUnsupportedCallIsReported(String key, String text) throws Exception {
    assertThat(replaySteps("dump", parseSteps("1 BEGIN; 1 GET " + key)))
        .singleElement()
        .asString()
        .contains(text);
  }

  @Test
  void exitOfACrashHandlerIsAnOrdinaryCrashAfterAPause() throws Exception {
    assertThat(replaySteps("exit", parseSteps(PAUSE + "1 BEGIN; 1 GET segv")))
        .containsExactly(new TargetFailure.Crash("the target exited with code 1"));
  }

  @Test
  void faultThatItsHandlerRepairsIsNoFailure() throws Exception {
    String steps = "1 BEGIN; 1 GET segv -> nil; 1 GET block -> nil; ";

    assertThat(replaySteps("recover", parseSteps(steps + "1 COMMIT"))).isEmpty();
    assertThatThrownBy(() -> replaySteps("recover", parseSteps(steps + "1 GET unsupported")))
        .hasMessageContaining("the sandbox cannot run this target");
  }

  @ParameterizedTest
  @CsvSource({
    "plain, segv",
    "background, segv",
    "exit, segv",
    "nodefer, segv",
    "large-handler, segv",
    "nested-handler, segv",
    "plain, child",
    "plain, panic"
  })
  void faultAfterADiskErrorIsCrash(String behavior, String key) throws Exception {
    assertThat(replayDiskError(behavior, key))
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @ParameterizedTest
  @CsvSource({
    "plain, exit",
    "background, exit",
    "plain, trap",
    "recover, repair",
    "plain, barrier",
    "plain, jump"
  })
  void deliberateExitAfterADiskErrorIsCounted(String behavior, String key) throws Exception {
    assertThat(replayDiskError(behavior, key)).isEmpty();
    assertThat(excuseCounts)
        .containsEntry(Excuse.EXIT_AFTER_DISK_ERROR, 1L)
        .containsEntry(Excuse.ERROR_DURING_FAULT, 1L);
  }

  @Test
  void deliberateExitDirectlyAfterAJumpIsCounted() throws Exception {
    assertThat(replayDiskError("plain", "jumpexit")).isEmpty();
  }
}
