package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The distribution, outside the checkout. */
class InstallationIT {
  @TempDir Path directory;

  @Test
  void runsDemonstrationFromRelocatedDistribution() throws Exception {
    Path home = directory.resolve("relocated isofarm");
    FileUtils.copyDirectory(
        IsofarmProcess.ROOT.resolve("cli/build/isofarm").toFile(), home.toFile());
    Path launcher = home.resolve("bin/isofarm");
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    Path link = Files.createSymbolicLink(directory.resolve("link"), launcher);

    IsofarmProcess.Result result;
    try (IsofarmProcess run = new IsofarmProcess(link, directory, "run", "--out", "out")) {
      result = run.waitForExit();
    }

    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    assertThat(directory.resolve("out/campaign.yaml")).content().contains(home.toString());
    JsonNode cases =
        Json.MAPPER.readTree(directory.resolve("out/report.json").toFile()).get("cases");
    for (String anomaly : List.of("lost-update", "write-skew", "read-skew")) {
      assertThat(cases)
          .as(result.stdout())
          .anyMatch(
              row ->
                  row.get("anomaly").asText().equals(anomaly)
                      && row.get("label").asText().equals("confirmed")
                      && row.get("minimal").asBoolean()
                      && row.get("operation_count").asInt() <= 6);
    }
  }
}
