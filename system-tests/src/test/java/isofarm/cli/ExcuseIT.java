package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A watchdog's exit, an error of the sandbox and a full disk excuse only themselves. */
class ExcuseIT {
  private static final Path SERVER = Path.of("src/test/resources/timer_server.py").toAbsolutePath();
  private static final String PAUSES = "execution: sandbox\nfaults: [pause]\nrace_share: 0\n";

  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private void writeCampaign(String option, String keys) throws Exception {
    Path bundle = Files.createDirectories(directory.resolve("build"));
    Files.copy(SERVER, bundle.resolve("server.py"), StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "isolation: serializable\noperations: 2000\n%starget:\n  bundle: build\n  command: [python3, -S, server.py, '{port}', %s]\n"
            .formatted(keys, option));
  }

  private JsonNode runCampaign(String option, int expectedExitCode) throws Exception {
    writeCampaign(option, PAUSES);
    Result result =
        runIsofarm(
            directory,
            "run",
            "campaign.yaml",
            "--seeds=8",
            "--seed=1",
            "--workers=1",
            "--slots=2",
            "--out=out");
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    return Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
  }

  @Test
  void watchdogIsMutedOnceAndCoversNoOtherExit() throws Exception {
    JsonNode groups = runCampaign("watchdog", 1).get("groups");
    assertThat(groups).hasSize(1);
    assertThat(groups.at("/0/title").asText())
        .startsWith("the target exited with code 1 after a pause");

    Result edit = runIsofarm(directory, "group", "mute", groups.at("/0/id").asText(), "--out=out");

    assertThat(edit.exitCode()).as(edit.toString()).isZero();
    assertThat(runCampaign("watchdog", 0).at("/totals/sighting_count").asInt()).isGreaterThan(4);
    runCampaign("watchdog-faulty", 1);
  }

  @Test
  void writesBeforeAWatchdogExitAreAudited() throws Exception {
    writeCampaign("watchdog-forgetful", PAUSES);

    Result result = runIsofarm(directory, "fuzz", "campaign.yaml", "--seed=1", "--out=out");

    assertThat(result.toString()).contains("after a pause", "lost-commit");
  }

  @Test
  void anomaliesBeforeAnErrorOfTheSandboxAreReported() throws Exception {
    writeCampaign("unsupported-call", "execution: sandbox\nrace_share: 0\n");

    Result result = runIsofarm(directory, "fuzz", "campaign.yaml", "--seed=1", "--out=out");

    assertThat(result.stderr()).contains("the sandbox cannot run this target");
    assertThat(result.stdout()).contains(".finding");
  }

  @ParameterizedTest
  @CsvSource({
    "fill-disk, 3, no space left on the disk",
    "fill-disk-error, 3, no space left on the disk",
    "fill-disk-segv, 1, (signal 11)"
  })
  void failureOnAFullDiskIsInconclusiveUnlessItIsAMemoryFault(
      String option, int exitCode, String message) throws Exception {
    writeCampaign(option, "execution: native\n");
    Path disk = Files.createDirectory(directory.resolve("disk"));
    String script =
        "mount -t tmpfs -o size=16m tmpfs disk && ISOFARM_JAVA_OPTS=-Djava.io.tmpdir=$1 \"$0\" fuzz campaign.yaml --seed=1 --out=out";

    try (IsofarmProcess process =
        new IsofarmProcess(
            Path.of("unshare"),
            directory,
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            script,
            IsofarmProcess.LAUNCHER,
            disk)) {
      Result result = process.waitForExit();

      assertThat(result.stderr()).contains(message);
      assertThat(result.exitCode()).isEqualTo(exitCode);
    }
  }
}
