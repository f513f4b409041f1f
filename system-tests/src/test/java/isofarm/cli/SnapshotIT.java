package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotIT {
  private static final Path SERVER = Path.of("src/test/resources/timer_server.py").toAbsolutePath();

  /** A restore does not reset the options of a socket, so this correct server crashes after one. */
  @Test
  void failureThatOnlyASnapshotHasIsNoFinding(@TempDir Path directory) throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "isolation: serializable\nexecution: sandbox\nseeds: 8\nrace_share: 0\noperations: 100\ntarget:\n  command: "
            + Json.MAPPER.writeValueAsString(
                List.of("python3", SERVER.toString(), "{port}", "socket-option")));

    Result result =
        runIsofarm(directory, "run", "campaign.yaml", "--workers=1", "--slots=1", "--out=out");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.stdout()).contains("8 issued, 8 completed");
    assertThat(directory.resolve("out/cluster/w1.log"))
        .content()
        .contains("the target failed on a snapshot, but not on a real start");
  }
}
