package isofarm.execution.doctor;

import static isofarm.execution.TestTargets.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ConsistencyModel;
import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.execution.TestTargets;
import isofarm.sandbox.Sandbox;
import isofarm.shim.Feature;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class DoctorTest {
  @TempDir Path workDirectory;

  private Diagnosis examineTarget(TargetSpec spec) throws InterruptedException {
    return examineTarget(spec, "");
  }

  private Diagnosis examineTarget(TargetSpec spec, String checkText) throws InterruptedException {
    Campaign campaign =
        Campaign.forTarget(
            "test", spec, IsolationLevel.SERIALIZABLE, ConsistencyModel.SERIALIZABLE);
    try (Target target = Targets.openTarget(spec, workDirectory)) {
      return new Doctor(target, campaign, check -> {}).examineTarget(checkText);
    }
  }

  @Test
  void standinPassesEveryCheckWithoutDrift() throws Exception {
    Diagnosis diagnosis = examineTarget(TestTargets.createStandinSpec("--engine locking"));

    assertThat(diagnosis.checks()).allMatch(check -> check.problem() == null);
    assertThat(diagnosis.missingFeatures()).isEmpty();
    assertThat(diagnosis.measurements().replayCount()).isPositive();
    assertThat(diagnosis.measurements().divergedReplayCount()).isZero();
  }

  /** A campaign with faults selects the sandbox, in which the sleep takes no real time. */
  @Test
  void startTimeInTheSandboxIncludesTheSleepsOfTheTarget(@TempDir Path buildDirectory)
      throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    String program = TestTargets.compileServer("fault_server.c", buildDirectory).toString();
    TargetSpec spec =
        TestTargets.createSpec(
                List.of(
                    "sh",
                    "-c",
                    "sleep 50; exec \"$0\" \"$@\"",
                    program,
                    "{port}",
                    "{data_dir}",
                    "plain"),
                LONG_TIMEOUT)
            .withExecution(ExecutionMode.SANDBOX);

    assertThat(examineTarget(spec, "concurrent transactions").measurements().startMillis())
        .isGreaterThanOrEqualTo(50_000);
  }

  @Test
  void commitOnCloseIsTheOnlyProblemFoundAndMissingFeaturesAreExplained() throws Exception {
    Diagnosis diagnosis =
        examineTarget(TestTargets.createThreadedSpec(LONG_TIMEOUT, "defect=commit-on-close"));

    assertThat(diagnosis.checks())
        .filteredOn(check -> check.problem() != null)
        .singleElement()
        .satisfies(check -> assertThat(check.rule()).contains("closing a connection"))
        .satisfies(check -> assertThat(check.problem()).contains("returned \"1\"; expected nil"));
    assertThat(diagnosis.missingFeatures()).hasSize(Feature.values().length);
  }

  @ParameterizedTest
  @CsvSource({
    "five-writes, transaction_writes: 5, true",
    "five-writes, transaction_writes: 6, false",
    "SCAN -ERR too large, scan_rows: 3, true",
    "SCAN -ERR too large, scan_rows: 4, false"
  })
  void refusalFailsACheckOnlyWithinTheDeclaredLimits(String mode, String limit, boolean isSkipped)
      throws Exception {
    Path script = Path.of(getClass().getResource("/error_server.py").toURI());
    String text =
        "target: {command: [python3, '%s', '{port}', '%s'], limits: {%s}}\nisolation: serializable"
            .formatted(script, mode, limit);
    Path file = Files.writeString(workDirectory.resolve("c.yaml"), text);

    assertThat(examineTarget(CampaignFile.readCampaign(file).target(), "returns").checks())
        .filteredOn(check -> check.rule().startsWith("SCAN") && check.problem() != null)
        .hasSize(isSkipped ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"empty value", "case-insensitive", "outside a transaction returns -ERR"})
  void wireRulesAreCheckedOnATargetWithFaults(String checkText) throws Exception {
    TargetSpec spec =
        TestTargets.createThreadedSpec(LONG_TIMEOUT).withNodesAndFaults(1, List.of(FaultType.KILL));

    assertThat(examineTarget(spec, checkText).checks())
        .singleElement()
        .matches(check -> check.problem() == null);
  }

  @Test
  void laggingSnapshotPassesUnderAModelWithoutRealTimeOrder() throws Exception {
    assertVisibilityCheckPasses("lag");
  }

  @Test
  void lagOfAlmostTheStatementTimeoutPasses() throws Exception {
    assertVisibilityCheckPasses("long-lag");
  }

  @ParameterizedTest
  @CsvSource({"lag, true", "drop-batched-puts, false"})
  void batchMayLagButMustNotDropAWrite(String option, boolean passes) throws Exception {
    TargetSpec spec =
        TestTargets.createMirrorSpec(1, LONG_TIMEOUT, "batch " + option)
            .withNodesAndFaults(1, List.of());

    assertThat(examineTarget(spec, "BATCH executes in order").checks())
        .singleElement()
        .satisfies(check -> assertThat(check.problem() == null).as("%s", check).isEqualTo(passes));
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop-first-commit", "corrupt-first-commit"})
  void defectThatARepetitionWouldNotShowIsReported(String option) throws Exception {
    TargetSpec spec = TestTargets.createMirrorSpec(1, Duration.ofSeconds(10), option);

    assertThat(examineTarget(spec, "a committed write is visible").checks())
        .singleElement()
        .satisfies(check -> assertThat(check.problem()).contains("expected \"1\""));
  }

  @ParameterizedTest
  @CsvSource({"lag, true", "lag-second-commit, true", "drop-one-append, false"})
  void wrongReadAfterSeveralCommitsIsRepeatedOnlyIfItLags(String option, boolean passes)
      throws Exception {
    TargetSpec spec = TestTargets.createMirrorSpec(1, Duration.ofSeconds(10), "append " + option);

    assertThat(examineTarget(spec, "APPEND concatenates").checks())
        .singleElement()
        .satisfies(check -> assertThat(check.problem() == null).as("%s", check).isEqualTo(passes));
  }

  private void assertVisibilityCheckPasses(String option) throws Exception {
    TargetSpec spec = TestTargets.createMirrorSpec(1, LONG_TIMEOUT, option);

    assertThat(examineTarget(spec, "a committed write is visible").checks())
        .singleElement()
        .satisfies(check -> assertThat(check.problem()).isNull());
  }

  @Test
  void singleCheckListsItsStatementsAndReplies() throws Exception {
    assertThat(
            examineTarget(
                    TestTargets.createThreadedSpec(LONG_TIMEOUT, "defect=commit-on-close"),
                    "Closing a connection")
                .checks())
        .singleElement()
        .satisfies(
            check ->
                assertThat(check.problem()).containsPattern("session \\d+: PUT \\S+ 1 -> \\+OK"));
  }

  @Test
  void waitsThatOmitsAWaiterIsReported() throws Exception {
    Diagnosis diagnosis =
        examineTarget(
            TestTargets.createThreadedSpec(
                Duration.ofSeconds(2), "waits=true", "defect=empty-waits"));

    assertThat(diagnosis.checks())
        .anyMatch(
            check ->
                String.valueOf(check.problem()).contains("PUT neither replied nor was listed"));
    assertThat(diagnosis.checks().get(diagnosis.checks().size() - 1).problem())
        .containsPattern("session \\d+ +\\w+ k\\d+.* no reply")
        .endsWith("WAITS: no waiter");
  }

  /** The server answers every read with its committed data, and every other request with +OK. */
  @ParameterizedTest
  @CsvSource({
    "SCAN returns, SCAN",
    "DELETE removes, GET",
    "APPEND concatenates, GET",
    "an unknown command, NOSUCHCOMMAND"
  })
  void ignoredOwnWriteOrUnknownCommandIsReported(String checkText, String command)
      throws Exception {
    Path script = Path.of(getClass().getResource("/buffering_server.py").toURI());
    TargetSpec spec =
        TestTargets.createSpec(List.of("python3", script.toString(), "{port}"), LONG_TIMEOUT);

    assertThat(examineTarget(spec, checkText).checks())
        .singleElement()
        .satisfies(check -> assertThat(check.problem()).startsWith(command + " "));
  }
}
