package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the yardstick's C++ engine. Its Makefile turns warnings into errors. */
class NativeEngineIT {
  private static final Path SOURCE_DIRECTORY = IsofarmProcess.ROOT.resolve("yardstick/native");

  @TempDir static Path buildDirectory;
  @TempDir Path directory;

  @BeforeAll
  static void buildServer() throws Exception {
    try (var make =
        new IsofarmProcess(
            Path.of("make"),
            buildDirectory,
            "-s",
            "-j4",
            "-C",
            SOURCE_DIRECTORY,
            "OUTPUT_DIRECTORY=" + buildDirectory)) {
      Result result = make.waitForExit();
      assertThat(result.exitCode()).as(result.stderr()).isZero();
    }
  }

  private Path writeCampaign(String switches, String extraLines) throws Exception {
    String text =
        Files.readString(SOURCE_DIRECTORY.resolve("campaigns/clean.yaml"))
            .replace("../../build/native", buildDirectory.toString())
            .replace("--bugs=", "--bugs=" + switches);
    return Files.writeString(directory.resolve("campaign.yaml"), text + extraLines);
  }

  @Test
  void correctBuildPassesDoctor() throws Exception {
    Result result = runIsofarm(directory, "doctor", writeCampaign("", ""));

    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
  }

  @Test
  void correctBuildGivesNoFindingWithKillsAndPowerLoss() throws Exception {
    Path campaign = writeCampaign("", "faults: [kill, power-loss]\n");
    for (int seed = 1; seed <= 3; seed++) {
      Result result =
          runIsofarm(
              directory,
              "fuzz",
              campaign,
              "--seed=" + seed,
              "--operations=2000",
              "--out=out" + seed);

      assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
      assertThat(directory.resolve("out" + seed + "/history.jsonl")).isNotEmptyFile();
    }
  }

  @Test
  void acceptsEveryDocumentedSwitchAndRefusesOthers() throws Exception {
    List<String> switches =
        Json.MAPPER
            .readTree(SOURCE_DIRECTORY.resolve("mechanisms.json").toFile())
            .findValuesAsText("switch");
    assertThat(switches).hasSize(22);

    try (var server =
        new IsofarmProcess(
            buildDirectory.resolve("bundle/server"),
            directory,
            "--port=1",
            "--data-dir=absent",
            "--bugs=" + String.join(",", switches) + ",race-10")) {
      Result result = server.waitForExit();

      assertThat(result.exitCode()).isOne();
      assertThat(result.stderr()).contains("unknown switch in --bugs: race-10");
    }
  }
}
