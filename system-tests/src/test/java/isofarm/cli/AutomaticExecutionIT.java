package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Campaigns with faults and without the key {@code execution}. */
class AutomaticExecutionIT {
  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private Path writeCampaign(String fault) throws Exception {
    return writeStandinCampaign(
        directory,
        "--engine durable",
        "serializable",
        "faults: [" + fault + "]",
        "seeds: 2",
        "operations: 1000",
        "race_share: 0");
  }

  /** The target exits if its clock is off by a day, as that of a sandbox is. */
  private Path writeNativeOnlyCampaign(String fault) throws Exception {
    Path campaign = writeCampaign(fault);
    String script =
        "[ $((($(date +%%s) - %d) / 86400)) = 0 ] && exec \"$@\""
            .formatted(Instant.now().getEpochSecond());
    String prefix = "command: [sh, -c, " + Json.MAPPER.writeValueAsString(script) + ", sh, ";
    return Files.writeString(campaign, Files.readString(campaign).replace("command: [", prefix));
  }

  private Result runCampaign(Path campaign) throws Exception {
    return runIsofarm(
        directory, "run", campaign, "--out=out", "--seed=1", "--workers=1", "--slots=1");
  }

  private JsonNode readTotals() throws Exception {
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile()).required("totals");
  }

  @Test
  void campaignHasSandboxedAndNativeRuns() throws Exception {
    Result result = runCampaign(writeCampaign("kill"));

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(readTotals().required("sandboxed_seed_count").asInt()).isEqualTo(1);
    assertThat(result.stdout()).containsPattern("Sandbox +1 of 2 runs");
  }

  @Test
  void campaignInjectsFaultsNativelyIfTheTargetFailsInTheSandbox() throws Exception {
    Result result = runCampaign(writeNativeOnlyCampaign("kill"));

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(readTotals().required("sandboxed_seed_count").asInt()).isZero();
    assertThat(readTotals().required("sandbox_problem").asText())
        .contains("did not start in the sandbox");
    assertThat(result.stdout())
        .contains("runs are native, because")
        .containsPattern("Faults .*kill");
  }

  @Test
  void clockIsRefusedIfTheTargetFailsInTheSandbox() throws Exception {
    Result result = runCampaign(writeNativeOnlyCampaign("clock"));

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(2);
    assertThat(result.stdout() + result.stderr()).contains("clock needs the sandbox");
  }
}
