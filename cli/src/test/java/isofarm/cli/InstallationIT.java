package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    Map<String, String> titlesByGroup =
        report
            .get("groups")
            .valueStream()
            .collect(
                Collectors.toMap(
                    group -> group.get("id").asText(), group -> group.get("title").asText()));
    for (String bug : List.of("lost-update", "write-skew", "read-skew")) {
      // Timing decides which sighting becomes the case, such as "read skew, proved as write skew".
      assertThat(report.get("cases"))
          .as(result.stdout())
          .filteredOn(
              row ->
                  row.get("anomaly").asText().equals(bug)
                      || titlesByGroup
                          .get(row.get("group").asText())
                          .startsWith(bug.replace('-', ' ')))
          .anySatisfy(
              row -> {
                assertThat(row.get("label").asText()).isEqualTo("confirmed");
                assertThat(row.get("minimal").asBoolean()).isTrue();
                assertThat(row.get("operation_count").asInt()).isLessThanOrEqualTo(6);
                assertThat(countHitsWithOnlyBug(bug, row.get("file").asText())).isOne();
              });
    }
  }

  private int countHitsWithOnlyBug(String bug, String caseFile) throws Exception {
    Path campaign =
        IsofarmProcess.writeStandinCampaign(
            directory, "--engine serializable --bug " + bug, "serializable");
    return IsofarmProcess.runIsofarm(
            directory, "replay", "out/" + caseFile, "--campaign", campaign, "--runs=1", "--json")
        .parseJson()
        .get("hits")
        .asInt();
  }
}
