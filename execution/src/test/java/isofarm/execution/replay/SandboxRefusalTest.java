package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.InconclusiveException;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.history.proof.TargetFailure;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which failures are the target's after the sandbox has refused it a feature. */
class SandboxRefusalTest {
  @TempDir private Path directory;

  /** Each of {@code actions} is a transaction. */
  private List<TargetFailure> performActions(String startAction, String actions) throws Exception {
    Path script = Path.of(getClass().getResource("/refusal_server.py").toURI());
    TargetSpec spec =
        TestTargets.createSpec(
            List.of("python3", "-S", script.toString(), "{port}", startAction),
            Duration.ofMinutes(1));
    String steps = actions.replaceAll("(\\w+) ?", "1 BEGIN\n1 GET $1\n1 COMMIT\n");
    try (Target target = Targets.openTarget(spec.withExecution(ExecutionMode.SANDBOX), directory);
        Instance instance = target.startInstance(1)) {
      return ScheduleReplay.replaySchedule(
              instance, TestTargets.parseSteps(steps), ReplayObserver.NONE)
          .failures();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "need, perf_event_open",
    "zero, fallocate",
    "future, system call 499",
    "probe x exit, perf_event_open",
    "probe x x x hang, perf_event_open",
    "probe x x x error, perf_event_open"
  })
  void failureThatARefusalCanExplainIsInconclusive(String actions, String feature) {
    assertThatThrownBy(() -> performActions("none", actions))
        .isInstanceOf(InconclusiveException.class)
        .hasMessageContaining(feature);
  }

  @ParameterizedTest
  @CsvSource({
    "probe, exit, crash",
    "probe, probe exit, crash",
    "probe, probe hang, hang",
    "list, list exit, crash",
    "none, list exit, crash",
    "none, probe x x probe exit, crash"
  })
  void failureAfterAProbeIsTheTargets(String startAction, String actions, String anomaly)
      throws Exception {
    assertThat(performActions(startAction, actions))
        .extracting(TargetFailure::anomaly)
        .containsExactly(anomaly);
  }

  @Test
  @ExpectedToFail(value = "sandbox-optional-feature", withExceptions = AssertionError.class)
  void featureThatIsOptionalAtTheStartAndNeededLaterCausesNoCrash() {
    assertThatThrownBy(() -> performActions("probe", "need"))
        .isInstanceOf(InconclusiveException.class);
  }

  @Test
  void fileThatIsFirstNeededAfterTheStartIsTheHosts() throws Exception {
    assertThat(performActions("none", "read")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"need, perf_event_open", "read, /proc/sys/kernel/ostype"})
  void failedStartNamesTheRefusal(String startAction, String feature) {
    assertThatThrownBy(() -> performActions(startAction, "x"))
        .isInstanceOf(InconclusiveException.class)
        .hasMessageFindingMatch("the sandbox refused [^\\n]*" + feature);
  }
}
