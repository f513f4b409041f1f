package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.history.run.Excuse;
import isofarm.history.run.RunParameters;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejoinRunTest {
  @TempDir private Path directory;

  @Test
  void restartBeyondMaxFaultyNodesEndsOnlyItsRun() throws Exception {
    RunResult run = executeRun("leave", "");

    assertThat(run.failure()).isNull();
    assertThat(run.statistics().excuseCounts()).containsEntry(Excuse.EXCEEDED_TOLERANCE, 1L);
  }

  /** The server's scans lack their transaction's writes. */
  @ParameterizedTest
  @CsvSource({"leave, false", "leave drop-writes, true"})
  void writesBeforeARestartBeyondMaxFaultyNodesAreAudited(String options, boolean hasSighting)
      throws Exception {
    RunResult run = executeRun(options, "scan");

    assertThat(run.statistics().excuseCounts()).containsEntry(Excuse.EXCEEDED_TOLERANCE, 1L);
    assertThat(run.anomalies()).isEmpty();
    assertThat(run.sightingCount() > 0).isEqualTo(hasSighting);
  }

  private RunResult executeRun(String options, String disabledFeatures) throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Files.copy(
        Path.of("../execution/src/test/resources/mirror_server.py"),
        directory.resolve("server.py"));
    String text =
        """
        target:
          nodes: 2
          command: [python3, server.py, '{port}', '{data_dir}', '{port:peer}', '{proxies:peer}', %s, leave-after-stall]
          statement_timeout: 1s
        isolation: read-committed
        execution: sandbox
        faults: [partition]
        rejoin: restart
        max_faulty_nodes: 1
        disabled_features: [%s]
        """
            .formatted(options, disabledFeatures);
    Campaign campaign =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("c.yaml"), text));
    RunParameters parameters =
        new SearchGuide(campaign).chooseParameters(1).withLength(200, Duration.ofHours(1));

    try (Target target = Targets.openTarget(campaign.target(), directory);
        Instance instance = target.startInstance(7)) {
      return SeedRunner.runSeed(instance, Duration.ZERO, campaign, 1, parameters, RunListener.NONE);
    }
  }
}
