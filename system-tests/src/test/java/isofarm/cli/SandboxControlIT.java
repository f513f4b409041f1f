package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runWithEnvironment;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import org.junit.jupiter.api.Test;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each target fails unless it inherits a variable, which the sandbox does not pass on. */
class SandboxControlIT {
  private static final String WRAPPER =
      "test -e \"$5/marker\" -a \"$RECOVERS\" != yes && exit 7; : >\"$5/marker\"; exec \"$0\" \"$@\"";

  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "sandbox, yes, 3, but native replays passed",
    "auto, yes, 0, 'runs are native, because the target failed in the sandbox'",
    "auto, no, 1, crash"
  })
  void crashIsPublishedOnlyIfAControlSupportsIt(
      String execution, String recoversNatively, int exitCode, String message) throws Exception {
    Result result = runSeed(WRAPPER, execution, Map.of("RECOVERS", recoversNatively));

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(exitCode);
    assertThat(result.toString()).contains(message);
  }

  @Test
  void targetThatCommitsOnlyNativelyRunsNatively() throws Exception {
    Result result =
        runSeed(
            "exec \"$0\" \"$@\" --timer-aborts \"${ABORTS-100}\"", "auto", Map.of("ABORTS", "0"));

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.toString()).contains("committed no transaction in the sandbox");
  }

  private Result runSeed(String script, String execution, Map<String, String> environment) throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine durable",
            "serializable",
            "faults: [kill]",
            "execution: " + execution);
    String wrapper =
        Json.MAPPER.writeValueAsString(
            List.of("sh", "-c", script));
    Files.writeString(
        campaign, Files.readString(campaign).replace("command: [", "command: " + wrapper.replace(']', ',')));

    return runWithEnvironment(
            directory,
            environment,
            "fuzz",
            campaign,
            "--seed=1",
            "--operations=300",
            "--out=out");
  }
}
