package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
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
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SandboxReplayTest {
  private static final String WRITE = "1 BEGIN; 1 PUT x 1; 1 COMMIT";
  private static final String RESTART = "; 0 kill 1; 0 start 1; 0 await 1";

  /** No native test could wait for it. */
  private static final Duration ONE_HOUR = Duration.ofHours(1);

  @TempDir private Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private static List<Step> parseSteps(String text) {
    return TestTargets.parseSteps(text.replace(';', '\n'));
  }

  private static TargetSpec createMirrorSpec(int nodeCount, String option) throws Exception {
    return TestTargets.createMirrorSpec(nodeCount, TestTargets.LONG_TIMEOUT, option);
  }

  private Target openTarget(TargetSpec spec) {
    return Targets.openTarget(spec.withExecution(ExecutionMode.SANDBOX), directory);
  }

  private Replay replaySteps(TargetSpec spec, String text) throws Exception {
    try (Target target = openTarget(spec);
        Instance instance = target.startInstance(1)) {
      return ScheduleReplay.replaySchedule(instance, parseSteps(text), ReplayObserver.NONE);
    }
  }

  private void assertSameSteps(TargetSpec spec, String text) throws Exception {
    Replay replay = replaySteps(spec, text);

    assertThat(replay.failures()).isEmpty();
    assertThat(replay.steps()).isEqualTo(parseSteps(text));
  }

  @Test
  void restartKeepsCommitsAndClosesOpenTransactions() throws Exception {
    assertSameSteps(
        createMirrorSpec(1, ""),
        WRITE
            + "; 2 BEGIN; 2 PUT y 2"
            + RESTART
            + "; 2 COMMIT -> -CLOSED; 3 BEGIN; 3 GET x -> 1; 3 GET y -> nil");
  }

  @Test
  void pausedNodeAnswersOnlyAfterResume() throws Exception {
    assertSameSteps(
        createMirrorSpec(1, ""),
        "1 BEGIN; 0 pause 1; 1 GET x -> nil ~4; 2 connect 1; 2 BEGIN ~2; 0 sleep 20; 0 resume 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "real-ports"})
  void stallHoldsOnlyItsOwnLinkUntilHeal(String option) throws Exception {
    assertSameSteps(
        createMirrorSpec(3, option),
        """
        2 connect 2; 3 connect 3; 0 stall 1 2; 1 BEGIN; 1 PUT x 1; 1 COMMIT ~7
        3 BEGIN; 3 PUT y 3; 3 COMMIT; 2 BEGIN; 2 GET x -> nil; 2 GET y -> 3
        0 heal 1 2; 2 GET x -> 1
        """);
  }

  @Test
  void exitAtRestartIsCrash() throws Exception {
    assertThat(
            replaySteps(createMirrorSpec(1, "exit-at-restart"), "0 kill 1; 0 start 1").failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 7"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "; 0 shiftclock 1 500; 0 restoreclock 1",
        "; 0 shiftclock 1 500; 0 restoreclock 1; 0 await 1"
      })
  void exitAtTheLastStatementIsCrash(String faultSteps) throws Exception {
    TargetSpec spec =
        createMirrorSpec(1, "exit-at-get").withNodesAndFaults(1, List.of(FaultType.CLOCK));

    assertThat(replaySteps(spec, "1 BEGIN" + faultSteps + "; 1 GET x").failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 6"));
  }

  @Test
  void failedStartShowsTheLog() {
    TargetSpec spec =
        TestTargets.createSpec(List.of("sh", "-c", "echo no {node}; exit 4"), ONE_HOUR);

    assertThatThrownBy(() -> replaySteps(spec, WRITE))
        .isInstanceOf(InconclusiveException.class)
        .hasMessageContainingAll("exited with code 4", "log: no 1");
  }

  @Test
  void hangIsMeasuredInVirtualTime() throws Exception {
    TargetSpec spec = TestTargets.createMirrorSpec(1, ONE_HOUR, "stale-lock");

    assertThat(replaySteps(spec, "1 BEGIN; 1 PUT x 1" + RESTART + "; 2 BEGIN; 2 GET x").failures())
        .containsExactly(
            new TargetFailure.Hang("the target did not answer GET within 1h (statement_timeout)"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"waits=true", "waits=false", "delayMillis=100", "waits=true defect=empty-waits"})
  void lockWaitEndsWithItsHolder(String properties) throws Exception {
    assertSameSteps(
        TestTargets.createThreadedSpec(TestTargets.LONG_TIMEOUT, properties.split(" ")),
        "1 BEGIN; 1 PUT x 1; 2 BEGIN; 2 PUT y 2; 2 PUT x 2 ~2; 1 PUT z 1; 1 COMMIT; 2 COMMIT");
  }

  @Test
  void waitsForALockWhoseHolderContinuesAreNoHang() throws Exception {
    assertSameSteps(
        TestTargets.createThreadedSpec(Duration.ofSeconds(1), "waits=false"),
        "1 BEGIN; 1 PUT x 1; 2 BEGIN; 2 PUT x 2 ~4; 0 awaitreplies; 0 awaitreplies; 0 awaitreplies; 1 COMMIT");
  }

  @Test
  void seedStepSelectsTheSandboxAndItsExecution() throws Exception {
    try (Target target = Targets.openTarget(createMirrorSpec(1, "random"), directory);
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      List<Reply> values = new ArrayList<>();
      for (int seed : List.of(1, 1, 2)) {
        values.add(
            replayer
                .runReplay(
                    parseSteps("0 seed " + seed + "; 1 BEGIN; 1 GET x"), ReplayMode.ACCELERATED)
                .steps()
                .get(2)
                .reply());
      }

      assertThat(values.get(0)).isEqualTo(values.get(1)).isNotEqualTo(values.get(2));
    }
  }

  /** The target is that of a case of an earlier release: it lists the fault, and has no mode. */
  @Test
  void clockStepMovesOnlyItsNodeAndSelectsTheSandbox() throws Exception {
    TargetSpec spec =
        createMirrorSpec(2, "clock")
            .withNodesAndFaults(2, List.of(FaultType.CLOCK, FaultType.POWER_LOSS));
    List<Step> schedule =
        parseSteps(
            "2 connect 2; 1 BEGIN; 2 BEGIN; 1 GET x; 0 shiftclock 1 30000; 1 GET x; 2 GET x; 0 restoreclock 1; 1 GET x");
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      List<Double> seconds =
          replayer.runReplay(schedule, ReplayMode.FRESH).steps().stream()
              .filter(Step::isOperation)
              .map(step -> Double.valueOf(((Reply.Value) step.reply()).text()))
              .toList();

      assertThat(seconds.stream().map(each -> Math.round(each - seconds.get(0))))
          .containsExactly(0L, 30L, 0L, 0L);
    }
  }

  @Test
  void traceDoesNotDependOnWhereABundleIsUnpacked() throws Exception {
    List<String> command = new ArrayList<>(createMirrorSpec(1, "").command());
    Path script = Path.of(command.set(1, "server.py"));
    List<String> hashes = new ArrayList<>();

    for (String name : List.of("first", "second/worker")) {
      Path bundle = Files.createDirectories(directory.resolve(name));
      Files.copy(script, bundle.resolve("server.py"));
      try (Target target =
              openTarget(TestTargets.createSpec(command, ONE_HOUR).withUnpackedBundle(bundle));
          Instance instance = target.startInstance(1)) {
        ScheduleReplay.replaySchedule(instance, parseSteps(WRITE), ReplayObserver.NONE);
        hashes.add(instance.getTraceHash());
      }
    }

    assertThat(hashes.get(0)).isNotNull().isEqualTo(hashes.get(1));
  }

  @Test
  void instancesWithoutAGivenSeedAreIndependent() throws Exception {
    try (Target target = openTarget(createMirrorSpec(1, ""));
        Instance first = target.startInstance();
        Instance second = target.startInstance()) {
      assertThat(first.getSeed()).isPresent().isNotEqualTo(second.getSeed());
    }
  }

  @Test
  void unsupportedCallIsInvalidInputAndNoFailure() {
    assertThatThrownBy(
            () -> replaySteps(createMirrorSpec(1, "unsupported-call"), "1 BEGIN; 1 GET x"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("the sandbox cannot run this target");
  }

  @Test
  void endlessLoopWithACounterIsHang() throws Exception {
    // As in a native run, the loop uses statement_timeout of real time.
    TargetSpec spec = TestTargets.createMirrorSpec(1, Duration.ofSeconds(2), "count-forever");

    assertThat(replaySteps(spec, "1 BEGIN; 1 GET x").failures())
        .singleElement()
        .isInstanceOf(TargetFailure.Hang.class);
  }

  /** The shrinker repeats the transaction of a closed connection as such a block. */
  @Test
  void blockWithoutARaceIsRepeated() throws Exception {
    RaceBlock block = new RaceBlock(parseSteps(WRITE), new Action.Repeat(3, 1, 0));
    try (Target target = openTarget(createMirrorSpec(1, ""));
        Instance instance = target.startInstance(1)) {
      Replay replay =
          ScheduleReplay.replaySchedule(instance, block.toSchedule(), ReplayObserver.NONE);

      assertThat(replay.failures()).isEmpty();
      assertThat(replay.steps()).isEqualTo(block.toSchedule());
      assertThat(replay.repetitions().count()).isEqualTo(3);
    }
  }

  @Test
  void fileThatTheSandboxHidesCausesNoCrash() throws Exception {
    List<TargetFailure> failures;
    try {
      failures = replaySteps(createMirrorSpec(1, "read-status"), "1 BEGIN; 1 GET x").failures();
    } catch (InvalidInputException e) {
      assertThat(e).hasMessageContaining("the sandbox cannot run this target");
      return;
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void instancesDoNotShareADirectoryThatIsNamedAfterThePort() throws Exception {
    Path bundle = Files.createDirectory(directory.resolve("bundle"));
    Files.copy(Path.of(createMirrorSpec(1, "").command().get(1)), bundle.resolve("server.py"));
    String script =
        "mkdir -p state/{port}; exec python3 server.py {port} state/{port} {port:peer} {proxies:peer}";
    TargetSpec spec =
        TestTargets.createSpec(List.of("sh", "-c", script), ONE_HOUR).withUnpackedBundle(bundle);
    List<Step> read = parseSteps("1 BEGIN; 1 GET x -> nil");
    try (Target target = openTarget(spec);
        Instance first = target.startInstance(1)) {
      ScheduleReplay.replaySchedule(first, parseSteps(WRITE), ReplayObserver.NONE);

      try (Instance second = target.startInstance(2)) {
        assertThat(ScheduleReplay.replaySchedule(second, read, ReplayObserver.NONE).steps())
            .isEqualTo(read);
      }
    }
  }

  @Test
  void keptDataOutlastsTheSandbox() throws Exception {
    try (Target target =
            Targets.openTarget(
                createMirrorSpec(1, "").withExecution(ExecutionMode.SANDBOX), directory, true);
        Instance instance = target.startInstance()) {
      ScheduleReplay.replaySchedule(instance, parseSteps(WRITE), ReplayObserver.NONE);
    }

    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.endsWith("1/data/log")))
          .singleElement(InstanceOfAssertFactories.PATH)
          .content()
          .contains("\"x\"");
    }
  }
}
