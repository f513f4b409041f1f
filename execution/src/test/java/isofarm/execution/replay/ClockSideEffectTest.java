package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.UnattributedFailureException;
import isofarm.config.FaultType;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failures that libfaketime can cause. Each key names an action of mirror_server.py. */
class ClockSideEffectTest {
  private static final String CLOCK_STEP = "; 0 shiftclock 1 1000; 0 restoreclock 1; 0 await 1";

  @TempDir private Path directory;

  private Target openTarget(Duration statementTimeout) throws Exception {
    return Targets.openTarget(
        TestTargets.createMirrorSpec(1, statementTimeout, "clock-actions")
            .withNodesAndFaults(1, List.of(FaultType.CLOCK)),
        directory);
  }

  private List<TargetFailure> listFailures(Duration statementTimeout, String steps)
      throws Exception {
    try (Target target = openTarget(statementTimeout);
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      return replayer
          .runReplay(TestTargets.parseSteps(steps.replace(';', '\n')), ReplayMode.FRESH)
          .failures();
    }
  }

  private List<TargetFailure> listFailures(String steps) throws Exception {
    return listFailures(TestTargets.LONG_TIMEOUT, steps);
  }

  @Test
  @Timeout(120)
  void serverWithALateSignalHandlerGetsTheSignalSafeClock() throws Exception {
    try (Target target = openTarget(TestTargets.LONG_TIMEOUT);
        Instance unsafe = target.startInstance()) {
      ScheduleReplay.replaySchedule(
          unsafe, TestTargets.parseSteps("1 BEGIN\n1 GET handler"), ReplayObserver.NONE);

      while (isStartedWithOffsetFile(target)) {
        Thread.sleep(10);
      }
      assertThat(unsafe.readLog()).contains("offset file");
    }
  }

  private static boolean isStartedWithOffsetFile(Target target) throws Exception {
    try (Instance instance = target.startInstance()) {
      return instance.readLog().contains("offset file");
    }
  }

  @ParameterizedTest
  @CsvSource({"handler, unsafe_exit, 0", "handler, exit, 1", "nothing, unsafe_exit, 1"})
  void crashAfterALateHandlerMustRecurWithTheSignalSafeClock(
      String setup, String exit, int failureCount) throws Exception {
    assertThat(listFailures("1 BEGIN; 1 GET " + setup + CLOCK_STEP + "; 1 GET " + exit))
        .hasSize(failureCount);
  }

  @Test
  void lateHandlerWithoutASignalSafeClockFailsOnlyARunWithAFailure() throws Exception {
    Duration timeout = Duration.ofMillis(1900);
    String steps = "1 BEGIN; 1 GET handler; 0 shiftclock 1 500; 0 restoreclock 1";

    assertThat(listFailures(timeout, steps)).isEmpty();
    assertThatThrownBy(() -> listFailures(timeout, steps + "; 1 GET exit"))
        .isInstanceOf(UnattributedFailureException.class)
        .hasMessageContaining("statement_timeout");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timerfd_settime", "timer_settime", "clock_nanosleep"})
  void failureAfterAStepBesideAnAbsoluteWallClockTimerIsUnattributed(String function) {
    assertThatThrownBy(
            () ->
                listFailures("1 BEGIN; 1 GET " + function + "_of_0" + CLOCK_STEP + "; 1 GET exit"))
        .isInstanceOf(UnattributedFailureException.class)
        .hasMessageContaining(function);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timerfd_settime", "timer_settime", "clock_nanosleep"})
  void monotonicTimerHidesNoCrash(String function) throws Exception {
    assertThat(listFailures("1 BEGIN; 1 GET " + function + "_of_1" + CLOCK_STEP + "; 1 GET exit"))
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @Test
  void timerOfAWrapperHidesNoCrash() throws Exception {
    List<String> command = new ArrayList<>(List.of("timeout", "1h"));
    command.addAll(
        TestTargets.createMirrorSpec(1, TestTargets.LONG_TIMEOUT, "clock-actions").command());
    try (Target target =
            Targets.openTarget(
                TestTargets.createSpec(command, TestTargets.LONG_TIMEOUT)
                    .withNodesAndFaults(1, List.of(FaultType.CLOCK)),
                directory);
        Instance instance = target.startInstance()) {
      String steps = "1 BEGIN" + CLOCK_STEP + "; 1 GET exit";

      assertThat(
              ScheduleReplay.replaySchedule(
                      instance,
                      TestTargets.parseSteps(steps.replace(';', '\n')),
                      ReplayObserver.NONE)
                  .failure())
          .isInstanceOf(TargetFailure.Crash.class);
    }
  }

  @Test
  void wallClockTimerHidesNoCrashBeforeTheFirstStep() throws Exception {
    assertThat(listFailures("1 BEGIN; 1 GET timerfd_settime_of_0; 0 sleep 500; 1 GET exit"))
        .singleElement()
        .isInstanceOf(TargetFailure.Crash.class);
  }

  @Test
  @ExpectedToFail(value = "targets-4", withExceptions = AssertionError.class)
  void crashImmediatelyAfterALateHandlerMustRecurToo() throws Exception {
    // A poll can fall between the two calls of one run, but not of all.
    for (int runCount = 0; runCount < 10; runCount++) {
      assertThat(listFailures("1 BEGIN; 1 GET handler_then_unsafe_exit")).isEmpty();
    }
  }
}
