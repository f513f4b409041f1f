package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The side effects of isofarm and of its machine are no findings. */
class OwnActionsIT {
  @TempDir Path directory;

  private Result runSeed(String mode, String campaignKeys) throws Exception {
    Path script = Path.of("src/test/resources/side_effect_server.py").toAbsolutePath();
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            """
            target:
              command: [python3, -S, '%s', '{port}', '{data_dir}', %s]
              statement_timeout: 5s
            isolation: read committed
            %s
            """
                .formatted(script, mode, campaignKeys));
    return runIsofarm(directory, "fuzz", campaign, "--seed", 1, "--operations", 300, "--out", mode);
  }

  @Test
  void anomalyIsInconclusiveOnlyIfInterceptionCanHaveCausedEintr() throws Exception {
    Result interrupted = runSeed("garbage-after-eintr", "faults: [slow-disk]");
    assertThat(interrupted.exitCode()).as(interrupted.stdout()).isEqualTo(3);
    assertThat(interrupted.stderr()).contains("SA_RESTART");

    Result restarted = runSeed("garbage-after-restarted-calls", "faults: [slow-disk]");
    assertThat(restarted.exitCode()).as(restarted.stderr()).isEqualTo(1);
  }
}
