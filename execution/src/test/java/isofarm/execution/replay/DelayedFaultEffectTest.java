package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.TargetFailureException;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The closed ports and the exits with which a correct node can react to a fault that has ended. */
class DelayedFaultEffectTest {
  private static final String RECOVERED_FAULT = "0 pause 1; 0 resume 1; 0 await 1; ";
  private static final String LONG_PAUSE = "0 pause 1; 0 sleep 300; 0 resume 1; 0 await 1; 1 BEGIN";

  @TempDir private Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private Replay replaySteps(String text, String... arguments) throws Exception {
    Path script = Path.of(getClass().getResource("/lease_server.py").toURI());
    List<String> command = new ArrayList<>(List.of("python3", "-S", script.toString(), "{port}"));
    command.addAll(List.of(arguments));
    TargetSpec spec =
        TestTargets.createSpec(command, Duration.ofSeconds(10))
            .withNodesAndFaults(1, List.of(FaultType.KILL, FaultType.PAUSE))
            .withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        Instance instance = target.startInstance(1)) {
      return ScheduleReplay.replayOnce(
          instance,
          TestTargets.parseSteps(text.replace(';', '\n')),
          ReplayObserver.NONE,
          AdaptiveTimeout.forSingleRun(),
          IntUnaryOperator.identity());
    }
  }

  @ParameterizedTest
  @CsvSource({"300", "20000"})
  void portMayCloseForAWhileAfterARecovery(String millis) throws Exception {
    Replay replay =
        replaySteps(
            RECOVERED_FAULT + "1 BEGIN; 1 GET close" + millis + "; 2 BEGIN; 2 COMMIT", "exit");

    assertThat(replay.failures()).isEmpty();
    assertThat(replay.isComplete()).isTrue();
    assertThat(replay.steps()).endsWith(TestTargets.parseSteps("2 COMMIT").get(0));
  }

  @Test
  void portThatStaysClosedAfterARecoveryIsCrash() throws Exception {
    assertThat(replaySteps(RECOVERED_FAULT + "1 BEGIN; 1 GET close9999000", "exit").failures())
        .containsExactly(TargetFailureException.REFUSED_CONNECTION);
  }

  @Test
  void portThatStaysClosedBesideOpenConnectionsIsCrash() throws Exception {
    String steps = "1 BEGIN; 1 GET unlisten; 2 BEGIN; 1 COMMIT; 3 BEGIN";

    assertThat(replaySteps(RECOVERED_FAULT + steps, "exit").failures())
        .containsExactly(TargetFailureException.REFUSED_CONNECTION);
  }

  @ParameterizedTest
  @CsvSource({"50000, 0", "70000, 1"})
  void portMayCloseOnlySoonAfterARecovery(int sleepMillis, int failureCount) throws Exception {
    String steps = "0 sleep %d; 1 BEGIN; 1 GET close20000".formatted(sleepMillis);

    assertThat(replaySteps(RECOVERED_FAULT + steps, "exit").failures()).hasSize(failureCount);
  }

  @Test
  void exitAfterAPauseKeepsEarlierClosedConnections() throws Exception {
    String closures = "1 BEGIN; 1 GET x -> nil; 1 GET drop -> -CLOSED; ".repeat(20);

    assertThat(replaySteps(closures + LONG_PAUSE, "exit").failures())
        .map(TargetFailure::anomaly)
        .containsExactly("error-reply", "crash");
  }

  @Test
  void portThatClosesWithoutAFaultIsCrash() throws Exception {
    assertThat(replaySteps("1 BEGIN; 1 GET close300", "exit").failures())
        .containsExactly(TargetFailureException.REFUSED_CONNECTION);
  }

  @ParameterizedTest
  @CsvSource({
    "exit, ''",
    "exit, 'this node was absent, and leaves the cluster'",
    "exit, 'panic: the lease has expired'",
    "SIGABRT, 'watchdog: no tick for 200 ms'",
    "exit, 'panic: no tick for too long||goroutine 1 [running]:|main.runWatchdog()'",
    "exit, 'the lease has expired; exiting to prevent corruption'",
    "SIGKILL, ''",
    "exit, 'fatal: corrupt index'",
    "exit, 'assertion failed: term >= 0'",
    "exit, 'panic: commit index decreased||goroutine 1 [running]:|main.handleTimeout()'",
    "exit, 'Traceback (most recent call last):|KeyError: deadline'",
    "raise, ''",
    "SIGABRT, ''",
    "SIGABRT, 'assertion failed: timeouts >= 0'"
  })
  void exitAfterAPauseIsCrashOfItsOwnKind(String ending, String message) throws Exception {
    Replay replay = replaySteps(LONG_PAUSE, ending, message);

    assertThat(replay.failures())
        .singleElement()
        .isInstanceOfSatisfying(
            TargetFailure.Crash.class,
            crash ->
                assertThat(crash.getEvent())
                    .matches("the target exited with code .* after a pause"));
    assertThat(replay.isComplete()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "SIGSEGV, 'the lease has expired'",
    "exit, 'panic: runtime error: index out of range||goroutine 1 [running]:|main.runWatchdog()'",
    "exit, 'java.lang.NullPointerException: \"this.lease\" is null| at db.Node.tick(Node.java:1)'"
  })
  void memoryFaultAfterAPauseIsOrdinaryCrash(String ending, String message) throws Exception {
    assertThat(replaySteps(LONG_PAUSE, ending, message).failures())
        .singleElement()
        .isInstanceOfSatisfying(
            TargetFailure.Crash.class, crash -> assertThat(crash.isAfterPause()).isFalse());
  }

  @ParameterizedTest
  @CsvSource({
    "0 pause 1; 0 sleep 10; 0 resume 1; 0 await 1",
    "0 pause 1; 0 sleep 120; 0 resume 1; 0 await 1; 0 sleep 2000",
    "0 pause 1; 0 sleep 300; 0 kill 1; 0 start 1; 0 await 1"
  })
  void exitThatNoRecentPauseExplainsIsCrash(String prefix) throws Exception {
    assertThat(replaySteps(prefix + "; 1 BEGIN; 1 GET exit", "exit").failures())
        .containsExactly(new TargetFailure.Crash("the target exited with code 1"));
  }
}
