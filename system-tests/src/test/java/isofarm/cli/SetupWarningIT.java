package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Set-ups that work, but not as their author expects. */
class SetupWarningIT {
  private static final String SERVER =
      ROOT.resolve("system-tests/src/test/resources/overlap_server.py").toString();

  /** Runs the server as a tracee of its parent, so that nobody else may trace it. */
  private static final String TRACER =
      """
      import ctypes, os, runpy, sys
      if os.fork():
          os.wait()
          os._exit(0)
      ctypes.CDLL(None).ptrace(0, 0, 0, 0)
      sys.argv = sys.argv[1:]
      runpy.run_path(sys.argv[0], run_name="__main__")
      """;

  private static final String REFUSAL = "ptrace";

  @TempDir Path directory;

  private Path writeCampaign(int nodeCount, String... command) throws IOException {
    return Files.writeString(
        directory.resolve("campaign.yaml"),
        "target: {nodes: %d, command: %s}\nisolation: serializable\nrace_share: 1"
            .formatted(nodeCount, Json.MAPPER.writeValueAsString(List.of(command))));
  }

  @Test
  void refusedSuspensionsAreReported() throws Exception {
    Path campaign = writeCampaign(1, "python3", "-c", TRACER, SERVER, "{port}");

    assertThat(runIsofarm(directory, "doctor", campaign, "--check", "own write").stderr())
        .contains(REFUSAL);
    assertThat(
            runIsofarm(directory, "fuzz", campaign, "--seed=0", "--operations=3000", "--out=run")
                .stderr())
        .contains(REFUSAL);
    assertThat(runIsofarm(directory, "run", campaign, "--duration=5s", "--slots=1").stdout())
        .contains(REFUSAL);
  }

  @Test
  void doctorNamesTheAlternativeToANumericPortName() throws Exception {
    Path campaign = writeCampaign(1, "python3", SERVER, "{port}", "unused={port:1}");

    Result result = runIsofarm(directory, "doctor", campaign, "--check", "own write");

    assertThat(result.exitCode()).isZero();
    assertThat(result.stderr()).contains("{port:1}", "{client_port:1}").doesNotContain(REFUSAL);
  }

  @Test
  void clientPortIsThePortOfTheNamedNode() throws Exception {
    Path campaign =
        writeCampaign(
            2,
            "sh",
            "-c",
            "echo {port} {client_port:1} {client_port:2} > ports{node}; exec python3 $0 {port}",
            SERVER);

    var unused = runIsofarm(directory, "doctor", campaign, "--check", "own write");

    String[] first = Files.readString(directory.resolve("ports1")).strip().split(" ", -1);
    String[] second = Files.readString(directory.resolve("ports2")).strip().split(" ", -1);
    assertThat(first).endsWith(first[0], second[0]);
    assertThat(second).endsWith(first[0], second[0]);
  }
}
