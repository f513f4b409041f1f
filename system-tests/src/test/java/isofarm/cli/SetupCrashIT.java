package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The set-up check opens 12 transactions and sends RESET. The only run has 4 sessions. */
class SetupCrashIT {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "max_open_transactions 10, 1, (signal 11)",
    "crash_at_reset 1, 1, (signal 11)",
    "max_open_transactions 100, 0, No anomaly",
    "max_transactions_at_reset 1, 0, No anomaly"
  })
  void crashThatOnlyTheSetupCheckCausesFailsTheCampaign(
      String behavior, int expectedExitCode, String expectedText) throws Exception {
    Result result = runCampaign(behavior, "native");

    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isEqualTo(expectedExitCode);
    assertThat(result.stdout()).contains(expectedText);
  }

  @Test
  void crashAfterARefusalOfTheSandboxIsNoFinding() throws Exception {
    Result result = runCampaign("need_kernel_aio 1", "sandbox");

    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isEqualTo(3);
  }

  @Test
  void stepsOfTheCrashHaveNoSecretThatTheTargetReturned() throws Exception {
    runCampaign("max_open_transactions 10\nread_password 1", "native");

    assertThat(directory.resolve("out/failures/0.json"))
        .content()
        .contains("session8")
        .doesNotContain("hunter");
  }

  @Test
  @ExpectedToFail(value = "crash-in-setup-check-is-dropped", withExceptions = AssertionError.class)
  void crashThatTheControlsCannotAttributeDoesNotPass() throws Exception {
    String behavior =
        "max_open_transactions 10\nexempt_beside_pid " + ProcessHandle.current().pid();

    assertThat(runCampaign(behavior, "sandbox").exitCode()).isNotZero();
  }

  @Test
  @ExpectedToFail(
      value = "begin-refusal-within-declared-limit",
      withExceptions = AssertionError.class)
  void refusalFarBelowALargeDeclaredLimitFailsTheCampaign() throws Exception {
    assertThat(runCampaign("limit_open_transactions 3", "native").exitCode()).isOne();
  }

  private Result runCampaign(String behavior, String execution) throws Exception {
    Files.writeString(directory.resolve("build.txt"), behavior);
    Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        target:
          command: [python3, -S, '%s', '{port}', '{data_dir}/starts.log']
          env: {STORE_PASSWORD: Zq81-hunter-77x}
          limits: {open_transactions: 1000}
        isolation: serializable
        execution: %s
        race_share: 0
        sessions: 4
        operations: 500
        """
            .formatted(
                ROOT.resolve("system-tests/src/test/resources/verdict_server.py"), execution));

    return runIsofarm(
        directory, "run", "campaign.yaml", "--seeds=1", "--seed=1", "--slots=2", "--out=out");
  }
}
