package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.CampaignFile;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

  /** {@code failure} is a shell command that runs in the starts for which {@code test} holds. */
  private List<String> listStartFailures(String test, String failure, Duration startTimeout)
      throws Exception {
    return listStartFailures(test, failure, startTimeout, "");
  }

  private List<String> listStartFailures(
      String test, String failure, Duration startTimeout, String option) throws Exception {
    String script =
        "n=$(cat $COUNT 2>/dev/null || echo 0); echo $((n + 1)) >$COUNT; if %s; then %s; fi; exec \"$@\""
            .formatted(test, failure);
    Path scriptFile = Files.writeString(directory.resolve("start.sh"), script);
    List<String> command =
        createSpec(
                "none",
                "env",
                "OPTION=" + option,
                "COUNT=" + directory.resolve("count"),
                "sh",
                scriptFile.toString())
            .command();
    String text =
        "target: {command: ['%s'], start_timeout: %ds}\nisolation: serializable"
            .formatted(String.join("', '", command), startTimeout.toSeconds());
    TargetSpec spec =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text)).target();
    Set<String> causes = new TreeSet<>();
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(target, 0)) {
      for (int index = 0; index < 30 && causes.isEmpty(); index++) {
        try (Instance instance = pool.startFreshInstance()) {
          replayTransaction(instance).failures().forEach(each -> causes.add(each.cause()));
        }
      }
    }
    return List.copyOf(causes);
  }

  @ParameterizedTest
  @CsvSource({
    "[ $((n % 10)) = 1 ], exit 3, the target exited with code 3 during its start",
    "[ $n -ge 1 -a $n -le 9 ], exit 3,",
    "[ $n = 1 ], exit 3,",
    "[ $((n % 3)) = 1 ], echo Address already in use; exit 3,",
    "[ $((n % 3)) = 1 ], echo fork: Cannot allocate memory; exit 3,",
    "[ $((n % 3)) = 1 ], kill -KILL $$,",
    "exec 9>$COUNT.lock; ! flock -n 9 || [ $n = 0 ], exit 3,"
  })
  void plainExitIsFailureOnlyIfItIsFrequentAndAlternatesWithSuccess(
      String test, String failure, String cause) throws Exception {
    assertThat(listStartFailures(test, failure, Duration.ofMinutes(1)))
        .isEqualTo(cause == null ? List.of() : List.of(cause));
  }

  @ParameterizedTest
  @CsvSource({"-XX:+ExitOnOutOfMemoryError", "--retry-on=EADDRINUSE"})
  void commandDoesNotExcuseFailedStarts(String option) throws Exception {
    assertThat(listStartFailures("[ $((n % 3)) = 1 ]", "exit 3", Duration.ofMinutes(1), option))
        .containsExactly("the target exited with code 3 during its start");
  }

  @Test
  @ExpectedToFail(value = "limits-3", withExceptions = AssertionError.class)
  void plainExitOfEachFortiethStartIsFailure() throws Exception {
    assertThat(listStartFailures("[ $((n % 40)) = 1 ]", "exit 3", Duration.ofMinutes(1)))
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"NATIVE, false", "SANDBOX, false", "SANDBOX, true"})
  void scriptThatParsesTheFirstLineOfTheJavaVersionStarts(ExecutionMode mode, boolean usesAgent)
      throws Exception {
    assumeThat(mode == ExecutionMode.NATIVE || Sandbox.findUnavailabilityCause().isEmpty())
        .isTrue();
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    String script = java + " -version 2>&1 | head -n 1 | grep -q ' version ' && exec \"$@\"";
    TargetSpec spec = createSpec("none", "sh", "-c", script, "sh").withExecution(mode);
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance(SandboxSteps.deriveSeed(1, usesAgent, false))) {
      assertThat(replayTransaction(instance).failures()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"$n = 0", "$n -le 1", "$((n % 2)) = 0"})
  void failedFirstStartsDoNotRemoveTheJavaOptions(String test) throws Exception {
    String script =
        "n=$(cat $0 2>/dev/null || echo 0); echo $((n + 1)) >$0; [ %s ] && exit 1; env; exec \"$@\""
            .formatted(test);
    Path scriptFile =
        Files.writeString(
            directory.resolve("start.sh"), script.replace("$0", directory + "/count"));
    try (Target target =
            Targets.openTarget(createSpec("none", "sh", scriptFile.toString()), directory);
        InstancePool pool = new InstancePool(target, 0);
        Instance instance = pool.startFreshInstance()) {
      assertThat(instance.readLog()).contains("-Djava.io.tmpdir=");
    }
  }

  @Test
  void frequentTimeoutOfTheStartIsFailure() throws Exception {
    assertThat(listStartFailures("[ $((n % 3)) = 1 ]", "exec sleep 60", Duration.ofSeconds(3)))
        .containsExactly("the target exceeded start_timeout during its start");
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

  @Test
  void sandboxedStartsHaveDifferentWallClocks() throws Exception {
    assertThat(listSandboxedOutputs("date")).hasSize(3);
  }

  @Test
  void sandboxedStartsHaveDifferentProcessIds() throws Exception {
    assertThat(listSandboxedOutputs("echo $$")).hasSize(3);
  }

  @Test
  void sandboxedAccessTimeOfANewFileFollowsTheWallClock() throws Exception {
    assertThat(
            listSandboxedOutputs("touch /tmp/a; echo age=$(($(date +%s) - $(stat -c %X /tmp/a)))"))
        .allMatch(log -> log.contains("age=0"));
  }

  @Test
  void onlyNewStartsForPreemptionsSeeSeveralProcessors() throws Exception {
    Map<Integer, Integer> countsBySeed =
        Map.of(
            SandboxSteps.deriveSeed(1, true, false), 4,
            SandboxSteps.deriveSeed(1, false, false), 1,
            SandboxSteps.combineSeeds(1, 1), 1);
    for (Map.Entry<Integer, Integer> entry : countsBySeed.entrySet()) {
      assertThat(listSandboxedOutputs("nproc", IntStream.of(entry.getKey())))
          .allMatch(log -> log.startsWith(entry.getValue() + "\n"));
    }
  }

  @Test
  void pinnedProcessRunsOnItsProcessor() throws Exception {
    String script =
        "import ctypes, os; print(ctypes.CDLL(None).sched_getcpu(), *os.sched_getaffinity(0))";

    assertThat(
            listSandboxedOutputs(
                "taskset -c 2,3 sh -c 'python3 -S -c \"%s\"; true'".formatted(script),
                IntStream.of(SandboxSteps.deriveSeed(1, true, false))))
        .allMatch(log -> log.startsWith("2 2 3\n"));
  }

  @Test
  void startsOfOlderFormatsKeepTheirProcessIdsAndAccessTimes() throws Exception {
    assertThat(
            listSandboxedOutputs(
                "touch /tmp/a; echo $$ $(stat -c %X /tmp/a)",
                IntStream.of(0, 5, 70).map(start -> SandboxSteps.combineSeeds(start, 1))))
        .singleElement()
        .asString()
        .startsWith("2 1900000000");
  }

  /** Returns the distinct outputs of {@code command} in four starts with three start seeds. */
  private Set<String> listSandboxedOutputs(String command) throws Exception {
    return listSandboxedOutputs(
        command,
        LongStream.of(0, 0, 8 << 9, 16 << 9)
            .mapToInt(run -> SandboxSteps.deriveSeed(run, false, false)));
  }

  private Set<String> listSandboxedOutputs(String command, IntStream seeds) throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    TargetSpec spec = createSpec("none", "sh", "-c", command + "; exec \"$@\"", "sh");
    Set<String> logs = new TreeSet<>();
    try (Target target = Targets.openTarget(spec.withExecution(ExecutionMode.SANDBOX), directory)) {
      for (int seed : seeds.toArray()) {
        try (Instance instance = target.startInstance(seed)) {
          logs.add(instance.readLog());
        }
      }
    }
    return logs;
  }
}
