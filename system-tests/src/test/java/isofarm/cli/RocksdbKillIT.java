package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB with kills, and without its log as the positive control. */
class RocksdbKillIT {
  @TempDir private Path directory;

  private String assertExitCode(int expected, Object... arguments) throws Exception {
    IsofarmProcess.Result result = runIsofarm(directory, arguments);
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expected);
    return result.stdout();
  }

  @Test
  void commitsSurviveKillsOnlyWithTheLog() throws Exception {
    Path durable = ShimsIT.getCampaign("rocksdb-kill");
    Path control =
        Files.writeString(
            directory.resolve("control.yaml"),
            Files.readString(durable)
                .replace(
                    "rocksdb-shim/serve",
                    Json.MAPPER.writeValueAsString(
                        durable.resolveSibling("rocksdb-shim/serve").toString()))
                .replace("{data_dir}\"]", "{data_dir}\", no-log]"));

    assertExitCode(0, "fuzz", durable, "--seed=1", "--operations=600", "--out=durable");
    String controlOutput =
        assertExitCode(1, "fuzz", control, "--seed=1", "--operations=600", "--out=control");

    assertThat(directory.resolve("durable/history.jsonl")).content().contains("\"kill\"");
    assertThat(controlOutput).contains("lost-commit");
  }
}
