package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.SandboxSteps;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts of fault_server.c that fail, and are repeated. */
class StartCrashTest {
  @TempDir private Path directory;

  private TargetSpec createSpec(String ending, String... prefix) throws Exception {
    List<String> command = new ArrayList<>(List.of(prefix));
    command.add(TestTargets.compileServer("fault_server.c", directory).toString());
    command.addAll(List.of("{port}", "{data_dir}", "start-" + ending));
    return TestTargets.createSpec(command, TestTargets.LONG_TIMEOUT);
  }

  private static Replay replayTransaction(Instance instance) throws Exception {
    return ScheduleReplay.replaySchedule(
        instance, TestTargets.parseSteps("1 BEGIN\n1 COMMIT"), ReplayObserver.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "abort, the target exited with code 134 (signal 6) during its start",
    "segv, the target exited with code 139 (signal 11) during its start",
    "panic, the target exited with code 2 during its start",
    "warning, the target exited with code 134 (signal 6) during its start",
    "exit,",
    "bind,"
  })
  void crashIsFailureOfTheNextInstanceAndEveryRepetitionIsCounted(String ending, String event)
      throws Exception {
    TargetSpec spec = createSpec(ending, "env", "MARKER=" + directory.resolve("marker"));
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(target, 0);
        Instance instance = pool.startFreshInstance()) {
      Replay replay = replayTransaction(instance);

      assertThat(replay.failures())
          .map(failure -> ((TargetFailure.Crash) failure).getEvent())
          .isEqualTo(event == null ? List.of() : List.of(event));
      assertThat(replay.isComplete()).isTrue();
      assertThat(instance.readLog().contains("before it was ready")).isEqualTo(event != null);
      assertThat(target.getExcuses().takeCounts()).isEqualTo(Map.of(Excuse.FAILED_START, 1L));
    }
  }

  @Test
  void bindErrorBeforeALongStackTraceIsNoCrash() throws Exception {
    String script =
        "if mkdir $MARKER; then echo Address already in use; seq 40; kill -ABRT $$; fi; exec \"$@\"";
    Path scriptFile = Files.writeString(directory.resolve("start.sh"), script);
    TargetSpec spec =
        createSpec(
            "none", "env", "MARKER=" + directory.resolve("marker"), "sh", scriptFile.toString());
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(target, 0);
        Instance instance = pool.startFreshInstance()) {
      assertThat(replayTransaction(instance).failures()).isEmpty();
      assertThat(target.getExcuses().takeCounts()).isEqualTo(Map.of(Excuse.FAILED_START, 1L));
    }
  }

  @Test
  void crashBeforeAnInstanceWithoutARunGoesToTheNextRun() throws Exception {
    TargetSpec spec = createSpec("segv", "env", "MARKER=" + directory.resolve("marker"));
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(target, 0)) {
      pool.discardInstance(pool.startFreshInstance());
      for (int crashCount : List.of(1, 0)) {
        try (Instance instance = pool.startFreshInstance()) {
          instance.adoptStartCrashes();

          assertThat(replayTransaction(instance).failures()).hasSize(crashCount);
        }
      }
    }
  }

  /** Every second start exits with code 1. */
  @Test
  @ExpectedToFail(value = "limits-3", withExceptions = AssertionError.class)
  void frequentPlainExitDuringTheStartIsFailure() throws Exception {
    Path marker = directory.resolve("marker");
    List<TargetFailure> failures = new ArrayList<>();
    try (Target target =
            Targets.openTarget(createSpec("exit", "env", "MARKER=" + marker), directory);
        InstancePool pool = new InstancePool(target, 0)) {
      for (int index = 0; index < 20; index++) {
        Files.deleteIfExists(marker);
        try (Instance instance = pool.startFreshInstance()) {
          failures.addAll(replayTransaction(instance).failures());
        }
      }

      assertThat(failures).as("excuses=%s", target.getExcuses().takeCounts()).isNotEmpty();
    }
  }

  @Test
  void sandboxedCrashBelongsToItsStartSeed() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    List<List<TargetFailure>> failures = new ArrayList<>();
    try (Target target =
        Targets.openTarget(createSpec("segv").withExecution(ExecutionMode.SANDBOX), directory)) {
      for (int index = 0; index < 2 * SandboxSteps.VARIED_START_COUNT; index++) {
        int seed = SandboxSteps.combineSeeds(index / 2, 1);
        try (Instance instance = target.startInstance(seed)) {
          assertThat(instance.createSeedAction().seed()).isEqualTo(seed);
          failures.add(replayTransaction(instance).failures());
        }
        assertThat(failures.get(index)).isEqualTo(failures.get(index / 2 * 2));
      }
    }

    assertThat(failures).map(List::size).containsOnly(0, 1);
  }
}
