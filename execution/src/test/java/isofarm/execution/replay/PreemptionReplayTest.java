package isofarm.execution.replay;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.base.UnattributedFailureException;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.InstanceFactory;
import isofarm.target.InstancePool;
import isofarm.target.StartSeed;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replays that suspend the GET of session 1 in window_server.c. */
class PreemptionReplayTest {
  private static final String LONG_WINDOW = "0 sleep 1100; 2 GET x -> nil";

  /** A location of another build, at the last atomic instruction of enter_window. */
  private static final Preempt WINDOW_END =
      new Preempt(
          1,
          "atomic:00000000+1",
          1,
          false,
          List.of(new SourceFrame("enter_window", "", 28, false)));

  private static final Preempt WINDOW_START =
      new Preempt(
          2,
          "atomic:00000000+2",
          1,
          false,
          List.of(new SourceFrame("enter_window", "", 26, false)));

  private final AtomicInteger startCount = new AtomicInteger();

  @TempDir private Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"watchdog", "late-watchdog", "orderly-watchdog"})
  void exitThatNeedsALongSuspensionIsNoCrash(String behavior) throws Exception {
    Replay replay = replayWindow(behavior, WINDOW_END, LONG_WINDOW);

    assertThat(replay.isComplete()).isFalse();
    assertThat(replay.failures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"client-race", "timer-race"})
  void silentAbortOfARaceDuringALongSuspensionIsCrash(String behavior) throws Exception {
    assertThat(replayWindow(behavior, WINDOW_END, LONG_WINDOW).failures())
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @Test
  void watchdogThatEndsItsProcessAfterTheResumptionIsNoCrash() throws Exception {
    List<Step> steps = createSteps(0, WINDOW_END, LONG_WINDOW);
    steps.addAll(parseSteps("0 sleep 1000"));

    Replay replay = replaySteps("slow-watchdog", steps);

    assertThat(replay.isComplete()).isFalse();
    assertThat(replay.failures()).isEmpty();
  }

  @Test
  void assertionOfARaceThatNeedsTwoTimersIsCrash() throws Exception {
    assertThat(replayWindow("epoch-race", WINDOW_END, LONG_WINDOW).failures())
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @Test
  @ExpectedToFail(value = "race-long-delay", withExceptions = AssertionError.class)
  void plainExitOfARaceThatNeedsTwoTimersIsCrash() throws Exception {
    assertThat(replayWindow("epoch-race-exit", WINDOW_END, LONG_WINDOW).failures())
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @Test
  void crashLongAfterASuspensionNeedsNoControl() throws Exception {
    List<Step> steps = createSteps(0, WINDOW_END, LONG_WINDOW);
    steps.addAll(parseSteps("0 sleep 4000; 1 BEGIN; 1 COMMIT; 0 sleep 6000"));

    assertThat(replaySteps("delayed-abort", steps).failures())
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @ParameterizedTest
  @CsvSource({
    "deadline-error, 0",
    "lifetime-error, 0",
    "client-race-error, 1",
    "epoch-race-error, 1"
  })
  void errorAfterALongSuspensionIsFailureUnlessTheDelayCausesIt(String behavior, int errorCount)
      throws Exception {
    Replay replay = replayWindow(behavior, WINDOW_END, "0 sleep 1100; 2 GET x -> -ERR failed");

    assertThat(Traces.hasErrorReply(replay.steps())).isTrue();
    assertThat(replay.failures()).hasSize(errorCount);
  }

  @Test
  void shortTimeoutOfAWaitForASuspendedThreadIsNoFailure() throws Exception {
    Replay replay =
        replayWindow("wait-timeout", WINDOW_END, "2 GET x -> -ERR failed ~1; 0 sleep 40");

    assertThat(Traces.hasErrorReply(replay.steps())).isTrue();
    assertThat(replay.failures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"lifetime-error, 0", "client-race-error, 1"})
  void errorAfterALongSleepIsFailureOnlyIfItNeedsASuspension(String behavior, int errorCount)
      throws Exception {
    List<Step> steps = createSteps(0, WINDOW_END, "2 GET x -> -ERR failed");
    steps.addAll(3, parseSteps("0 sleep 2000"));

    Replay replay = replaySteps(behavior, steps);

    assertThat(Traces.hasErrorReply(replay.steps())).isTrue();
    assertThat(replay.failures()).hasSize(errorCount);
  }

  @ParameterizedTest
  @CsvSource({"lifetime-error, ''", "lifetime-hang, hang"})
  void longSleepExcusesAnErrorButNoHang(String behavior, String anomaly) throws Exception {
    Replay replay = replaySteps(behavior, parseSteps("0 seed 1; 1 BEGIN; 0 sleep 2000; 1 GET x"));

    assertThat(replay.failures().stream().map(TargetFailure::anomaly).collect(joining()))
        .isEqualTo(anomaly);
  }

  @Test
  void checksumThatSeesTheBreakpointsIsAnErrorOfTheSandbox() {
    assertThatThrownBy(() -> replayWindow("checksum", WINDOW_END, "0 sleep 60"))
        .isInstanceOf(UnattributedFailureException.class)
        .hasMessageContaining("breakpoints");
  }

  @Test
  void checksumThatSeesTheBreakpointsAfterManyStepsIsAnErrorOfTheSandbox() {
    assertThatThrownBy(() -> replaySteps("checksum", createSteps(100, WINDOW_END, "0 sleep 60")))
        .isInstanceOf(UnattributedFailureException.class)
        .hasMessageContaining("breakpoints");
  }

  @ParameterizedTest
  @CsvSource({"watchdog, 0", "late-watchdog, 0", "client-race, 1", "timer-race, 1"})
  void exitAfterManyStepsIsCrashUnlessItNeedsALongSuspension(String behavior, int crashCount)
      throws Exception {
    Replay replay = replaySteps(behavior, createSteps(100, WINDOW_END, LONG_WINDOW));

    assertThat(replay.isComplete()).isFalse();
    assertThat(replay.failures()).hasSize(crashCount);
  }

  @Test
  void controlsOfALongRunStartWithItsLastTransactions() {
    List<Step> steps = createSteps(1_000, WINDOW_END, LONG_WINDOW);

    List<List<Step>> controls = DelayControl.listShortControls(steps);

    assertThat(controls.subList(0, controls.size() / 2))
        .allSatisfy(control -> assertThat(control).hasSizeLessThan(70));
    assertThat(controls.get(controls.size() / 2)).isEqualTo(steps);
  }

  @Test
  void plainAccessOfAnotherBuildIsLearnedAgain() throws Exception {
    Preempt foreign =
        new Preempt(
            1,
            "shared_access:00000000+1",
            1,
            false,
            List.of(new SourceFrame("count_read", "", 0, false)));

    Replay replay = replayWindow("none", foreign, "2 GET x -> nil");

    Preempt relocated = Suspension.listSuspensions(replay.steps()).get(0).preempt();
    assertThat(relocated.isMissed()).isFalse();
    assertThat(relocated.stack().get(0).function()).isEqualTo("count_read");
  }

  private static List<Step> createLongHistory() {
    List<Step> steps = new ArrayList<>(parseSteps("0 seed 1"));
    for (int count = 0; count < 30; count++) {
      steps.addAll(parseSteps("1 BEGIN; 1 GET x -> nil"));
      steps.add(new Step(0, WINDOW_START, Reply.OK, 0));
      steps.add(new Step(0, new Action.ResumeThread(2), Reply.OK, 0));
      // The thread reaches this location during a resumption only after the first suspension.
      steps.add(new Step(0, WINDOW_END, Reply.OK, 0));
      steps.add(new Step(0, new Action.ResumeThread(1), Reply.OK, 0));
      steps.addAll(parseSteps("1 COMMIT"));
    }

    return steps;
  }

  @Test
  void preemptionAmongManyStillListsItsLocations() throws Exception {
    List<Step> steps =
        PreemptionSteps.replacePreemption(
            createLongHistory(), 3, WINDOW_START.withMove(Preempt.Move.SIMILAR, 0));

    assertThat(replaySteps("none", steps).locations())
        .anyMatch(each -> each.stack().get(0).function().equals("enter_window"));
  }

  @Test
  void preemptionsOfALongHistoryShareTheirSurveys() throws Exception {
    List<Preempt> relocated =
        Suspension.listSuspensions(replaySteps("none", createLongHistory()).steps()).stream()
            .map(Suspension::preempt)
            .toList();

    assertThat(relocated).hasSize(60).noneMatch(Preempt::isMissed);
    assertThat(relocated.stream().map(preempt -> preempt.stack().get(0).line()))
        .containsExactlyElementsOf(
            IntStream.range(0, 60).mapToObj(index -> index % 2 == 0 ? 26 : 28).toList());
    assertThat(startCount).hasValue(3);
  }

  @Test
  void listedLocationIsReplayedWithoutASurvey() throws Exception {
    List<Preempt> locations =
        replayWindow("none", WINDOW_END.withMove(Preempt.Move.SIMILAR, 0), "2 GET x -> nil")
            .locations();
    assertThat(locations.get(0).stack().get(0).line()).isEqualTo(28);
    Preempt access =
        locations.stream()
            .filter(each -> each.stack().get(0).function().equals("count_read"))
            .findFirst()
            .orElseThrow();
    startCount.set(0);

    Replay replay = replayWindow("none", access, "2 GET x -> nil");

    assertThat(Suspension.listSuspensions(replay.steps()).get(0).preempt()).isEqualTo(access);
    assertThat(startCount).hasValue(1);
  }

  private Replay replayWindow(String behavior, Preempt preempt, String window) throws Exception {
    return replaySteps(behavior, createSteps(0, preempt, window));
  }

  private static List<Step> createSteps(
      int earlierTransactionCount, Preempt preempt, String window) {
    String earlier = "1 BEGIN; 1 COMMIT; ".repeat(earlierTransactionCount);
    List<Step> steps =
        new ArrayList<>(parseSteps("0 seed 1; " + earlier + "1 BEGIN; 2 BEGIN; 1 GET x -> nil"));
    steps.add(new Step(0, preempt, Reply.OK, 0));
    steps.addAll(parseSteps(window));
    steps.add(new Step(0, new Action.ResumeThread(1), Reply.OK, 0));
    steps.addAll(parseSteps("1 COMMIT; 2 COMMIT"));
    return steps;
  }

  private Replay replaySteps(String behavior, List<Step> steps) throws Exception {
    TargetSpec spec =
        TestTargets.createSpec(
                List.of(
                    TestTargets.compileServer("window_server.c", directory).toString(),
                    "{port}",
                    behavior),
                TestTargets.LONG_TIMEOUT)
            .withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        InstancePool pool = new InstancePool(new Target(spec, countStarts(target), () -> {}), 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      return replayer.runReplay(steps, ReplayMode.FRESH);
    }
  }

  private InstanceFactory countStarts(Target target) {
    return new InstanceFactory() {
      @Override
      public Instance startInstance() {
        throw new AssertionError("expected a start with a seed");
      }

      @Override
      public Instance startInstance(StartSeed seed) throws InterruptedException {
        startCount.incrementAndGet();
        return target.startInstance(seed);
      }
    };
  }

  private static List<Step> parseSteps(String text) {
    return TestTargets.parseSteps(text.replace(';', '\n'));
  }
}
