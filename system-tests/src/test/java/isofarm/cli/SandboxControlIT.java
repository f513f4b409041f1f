package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The targets recognize the sandbox by its user and its date. */
class SandboxControlIT {
  private static final String IS_SANDBOXED = "test $(id -u)-$(date +%Y) = 65534-2030";

  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "sandbox, true, 3, but native replays passed",
    "auto, true, 3, 'It may be a bug'",
    "auto, false, 1, crash"
  })
  void crashIsPublishedOnlyIfAControlSupportsIt(
      String execution, boolean recoversNatively, int exitCode, String message) throws Exception {
    Result result =
        runSeed(
            "test -e \"$5/marker\" && %s && exit 7; : >\"$5/marker\"; exec \"$0\" \"$@\""
                .formatted(recoversNatively ? IS_SANDBOXED : "true"),
            execution);

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(exitCode);
    assertThat(result.toString()).contains(message);
  }

  @Test
  void targetWhoseRestartNeedsARefusedFeatureRunsNatively() throws Exception {
    String needsSplice =
        "python3 -Sc 'import os; r, w = os.pipe(); os.write(w, bytes(1)); _, out = os.pipe();"
            + " os.splice(r, out, 1)'";
    Result result =
        runSeed(
            "test -e \"$5/marker\" && ! %s && exit 7; : >\"$5/marker\"; exec \"$0\" \"$@\""
                .formatted(needsSplice),
            "auto");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.toString())
        .contains("repeating a run natively, because the target failed in the sandbox", "splice");
  }

  @Test
  void targetThatCommitsOnlyNativelyRunsNatively() throws Exception {
    Result result =
        runSeed(IS_SANDBOXED + " && set -- \"$@\" --timer-aborts 100; exec \"$0\" \"$@\"", "auto");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.toString()).contains("committed no transaction in the sandbox");
  }

  private Result runSeed(String script, String execution) throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine durable",
            "serializable",
            "faults: [kill]",
            "execution: " + execution);
    String wrapper = Json.MAPPER.writeValueAsString(List.of("sh", "-c", script));
    Files.writeString(
        campaign,
        Files.readString(campaign).replace("command: [", "command: " + wrapper.replace(']', ',')));

    return runIsofarm(directory, "fuzz", campaign, "--seed=1", "--operations=300", "--out=out");
  }
}
