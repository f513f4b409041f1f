package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.history.format.CaseFormat;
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
    assertThat(result.stderr().contains("isofarm-create-class-archives"))
        .as(result.stderr())
        .isEqualTo(Files.exists(home.resolve("lib/cli.jsa")));
    assertThat(directory.resolve("out/campaign.yaml")).content().contains(home.toString());
    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    Map<String, String> titlesByGroup =
        report
            .get("groups")
            .valueStream()
            .collect(
                Collectors.toMap(
                    group -> group.get("id").asText(), group -> group.get("title").asText()));
    IsofarmProcess.runIsofarm(directory, "fuzz", "out/campaign.yaml", "--seed=5", "--out=fuzz");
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
          .anySatisfy(row -> assertShortCaseOfBug(bug, "out", row));

      JsonNode seededCase = shrinkSeededFinding(bug);
      assertThat(seededCase.get("anomaly").asText()).isEqualTo(bug);
      assertThat(seededCase.get("label").asText()).isEqualTo("confirmed");
      assertShortCaseOfBug(bug, bug, seededCase);
    }
  }

  /** Returns the report's row of the case. The seed fixes its finding, unlike in a campaign. */
  private JsonNode shrinkSeededFinding(String bug) throws Exception {
    Path finding =
        DurableFiles.listDirectory(directory.resolve("fuzz")).stream()
            .filter(file -> file.getFileName().toString().matches("\\d+-" + bug + "\\.finding"))
            .sorted()
            .findFirst()
            .orElseThrow();
    IsofarmProcess.runIsofarm(
        directory, "shrink", finding, "--campaign", "out/campaign.yaml", "--out", bug);
    return Json.MAPPER.readTree(directory.resolve(bug + "/report.json").toFile()).at("/cases/0");
  }

  private void assertShortCaseOfBug(String bug, String outputDirectory, JsonNode row)
      throws Exception {
    Path caseFile = directory.resolve(outputDirectory).resolve(row.get("file").asText());
    boolean isConfirmable =
        CaseFormat.readCase(caseFile).counterexample().failure().isConfirmable();
    assertThat(row.get("label").asText()).isEqualTo(isConfirmable ? "confirmed" : "witnessed");
    assertThat(row.get("minimal").asBoolean()).isTrue();
    assertThat(row.get("operation_count").asInt()).isLessThanOrEqualTo(6);
    assertThat(countHitsWithOnlyBug(bug, caseFile)).isOne();
  }

  private int countHitsWithOnlyBug(String bug, Path caseFile) throws Exception {
    Path campaign =
        IsofarmProcess.writeStandinCampaign(
            directory, "--engine serializable --bug " + bug, "serializable");
    return IsofarmProcess.runIsofarm(
            directory, "replay", caseFile, "--campaign", campaign, "--runs=1", "--json")
        .parseJson()
        .get("hits")
        .asInt();
  }
}
