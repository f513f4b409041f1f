package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InconclusiveException;
import isofarm.base.UnattributedFailureException;
import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.SandboxErrors;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which failures are the target's after the sandbox has refused it a feature. */
class SandboxRefusalTest {
  @TempDir private Path directory;

  @AutoClose private ServerSocket server;

  @BeforeEach
  void openServer() throws IOException {
    server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  /** Each of {@code actions} is a transaction, except {@code sleep} and {@code restart}. */
  private List<TargetFailure> performActions(String startAction, String actions) throws Exception {
    Path script = Path.of(getClass().getResource("/refusal_server.py").toURI());
    TargetSpec spec =
        TestTargets.createSpec(
                List.of(
                    "python3",
                    "-S",
                    script.toString(),
                    "{port}",
                    "{data_dir}",
                    startAction,
                    Integer.toString(server.getLocalPort())),
                actions.endsWith(" hang") ? Duration.ofSeconds(1) : Duration.ofMinutes(1))
            .withNodesAndFaults(1, List.of(FaultType.KILL));
    return replayActions(spec, actions);
  }

  private List<TargetFailure> replayActions(TargetSpec spec, String actions) throws Exception {
    List<Step> steps = Stream.of(actions.split(" ")).flatMap(this::streamSteps).toList();
    try (Target target = Targets.openTarget(spec.withExecution(ExecutionMode.SANDBOX), directory);
        Instance instance = target.startInstance(1)) {
      return ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).failures();
    }
  }

  private Stream<Step> streamSteps(String action) {
    if (action.equals("sleep")) {
      return Stream.of(new Step(0, new Action.Sleep(7_200_000), Reply.OK, 0));
    } else if (action.equals("restart")) {
      return Stream.of(new Action.Kill(1), new Action.Start(1), new Action.AwaitRecovery(1, 60_000))
          .map(each -> new Step(0, each, Reply.OK, 0));
    }
    return TestTargets.parseSteps("1 BEGIN\n1 GET " + action + " -> nil\n1 COMMIT").stream();
  }

  @ParameterizedTest
  @CsvSource({
    "none, need, splice, true",
    "none, zero need, fallocate, true",
    "none, future need, system call 499, true",
    "none, probe x x x x recall, perf_event_open, true",
    "none, x needhang, splice, true",
    "none, x neederror, splice, true",
    "recover, x restart x, splice, false",
    "none, x sleep oldneed, splice, false",
    "none, x sleep renew, a connection to port, false",
    "probe, need, splice, false",
    "probe, recall, splice, false",
    "probe, count count count count count, splice, false",
    "none, user, native, false"
  })
  void failureThatTheSandboxMayCauseIsInconclusive(
      String startAction, String actions, String feature, boolean permitsNativePass) {
    assertThatThrownBy(() -> performActions(startAction, actions))
        .hasMessageContaining(feature)
        .isInstanceOfSatisfying(
            UnattributedFailureException.class,
            error -> assertThat(SandboxErrors.isUnsupported(error)).isEqualTo(permitsNativePass));
  }

  @ParameterizedTest
  @CsvSource({
    "probe, exit, crash",
    "probe, probe exit, crash",
    "probe, probe hang, hang",
    "list, list exit, crash",
    "none, list exit, crash",
    "none, probe x x probe exit, crash",
    "none, probe x exit, crash",
    "none, probe x x x hang, hang",
    "none, probe x x x error, error-reply",
    "none, restart probe exit, crash",
    "probe, x sleep old, crash",
    "none, probe sleep old, crash"
  })
  void failureAfterAProbeIsTheTargets(String startAction, String actions, String anomaly)
      throws Exception {
    assertThat(performActions(startAction, actions))
        .extracting(TargetFailure::anomaly)
        .containsExactly(anomaly);
  }

  @ParameterizedTest
  @CsvSource({"test -e $1/marker, true", "true, false"})
  void unsupportedCallNamesAFaultOnlyInARecovery(String condition, boolean isAfterFault)
      throws Exception {
    Path script = Path.of(getClass().getResource("/refusal_server.py").toURI());
    String wrapper =
        "if %s; then mkfifo $1/pipe; cat $1/pipe; fi; : >$1/marker; exec python3 -S %s $0 $1 none %d"
            .formatted(condition, script, server.getLocalPort());
    TargetSpec spec =
        TestTargets.createSpec(
                List.of("sh", "-c", wrapper, "{port}", "{data_dir}"), Duration.ofMinutes(1))
            .withNodesAndFaults(1, List.of(FaultType.KILL));

    assertThatThrownBy(() -> replayActions(spec, "x restart x"))
        .isInstanceOfSatisfying(
            RuntimeException.class,
            error -> {
              assertThat(error).hasMessageContaining("the sandbox cannot run this target");
              assertThat(SandboxErrors.isAfterFault(error)).isEqualTo(isAfterFault);
            });
  }

  @Test
  void fileThatIsFirstNeededAfterTheStartIsTheHosts() throws Exception {
    assertThat(performActions("none", "read")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"need, splice", "read, /proc/sys/kernel/ostype"})
  void failedStartNamesTheRefusal(String startAction, String feature) {
    assertThatThrownBy(() -> performActions(startAction, "x"))
        .isInstanceOf(InconclusiveException.class)
        .hasMessageFindingMatch("the sandbox refused [^\\n]*" + feature);
  }
}
