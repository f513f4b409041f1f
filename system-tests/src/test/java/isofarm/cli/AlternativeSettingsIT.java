package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bug that only the second value of a setting has, from the campaign to the retest. */
class AlternativeSettingsIT {
  private static final String SETTINGS = "settings: {options: ['', --bug lost-update]}";

  @TempDir Path directory;

  private Path writeCampaign(String name, String options, String settings, String extraLine)
      throws IOException {
    return Files.writeString(
        directory.resolve(name),
        """
        target:
          command: [sh, -c, 'exec "$0" standin --port {port} --data-dir {data_dir} --engine snapshot %s', '%s']
          %s
        isolation: snapshot-isolation
        operations: 1000
        %s
        """
            .formatted(options, IsofarmProcess.LAUNCHER, settings, extraLine));
  }

  @Test
  void everyReplayUsesTheValueOfTheRun() throws Exception {
    writeCampaign("baseline.yaml", "{setting:options} # the same bug", SETTINGS, "");
    Path campaign =
        writeCampaign("tested.yaml", "{setting:options}", SETTINGS, "baseline: baseline.yaml");
    try (IsofarmProcess run = IsofarmProcess.startCampaign(directory, campaign, "12s", 2, 1)) {
      IsofarmProcess.Result result = run.waitForExit();
      assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    }

    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.at("/groups/0/introduced").asText()).isEqualTo("false");
    // Timing decides whether a case without a cycle, which is only witnessed, is published first.
    JsonNode row =
        report
            .get("cases")
            .valueStream()
            .filter(each -> each.get("label").asText().equals("confirmed"))
            .findFirst()
            .orElseThrow();
    Path caseFile = directory.resolve("out").resolve(row.get("file").asText());
    JsonNode published = Json.MAPPER.readTree(caseFile.toFile());
    assertThat(published.get("label").asText()).isEqualTo("confirmed");
    assertThat(published.at("/target/settings/options").asText()).isEqualTo("--bug lost-update");

    assertThat(runIsofarm(directory, "replay", caseFile, "--yes").exitCode()).isEqualTo(1);
    assertThat(runIsofarm(directory, "replay", caseFile, "--campaign", campaign).exitCode())
        .isEqualTo(1);
    assertThat(runIsofarm(directory, "bisect", caseFile, "--campaign", campaign).exitCode())
        .isEqualTo(1);
    assertThat(runIsofarm(directory, "retest", "out", "--campaign", campaign).exitCode())
        .isEqualTo(1);

    Path withoutSetting = writeCampaign("plain.yaml", "", "", "");
    assertThat(runIsofarm(directory, "replay", caseFile, "--campaign", withoutSetting).exitCode())
        .isEqualTo(3);
    IsofarmProcess.Result retest =
        runIsofarm(directory, "retest", "out", "--campaign", withoutSetting);
    assertThat(retest.exitCode()).isEqualTo(3);
    assertThat(retest.stdout()).contains("target.command has no {setting:options}");
  }
}
