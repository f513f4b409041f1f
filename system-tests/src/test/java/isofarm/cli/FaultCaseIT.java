package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import isofarm.history.format.CaseFormat;
import isofarm.sandbox.Sandbox;
import isofarm.standin.StandinCommand;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bug that needs a restart, from the search to its exported script. */
class FaultCaseIT {
  private static final String BUGGY_ENGINE = "--engine durable --bug rollback-replayed";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"native", "auto"})
  @Tag("smoke")
  void recoveryBugBecomesAMinimalCaseWithOneKill(String execution) throws Exception {
    Path campaign = writeKillCampaign(execution);
    // The seed does not fix a native run with faults, and one in eight has no sighting. At that
    // rate, fewer than 4 of 10 runs have one in 1 of 24,000 tests.
    int sightingRunCount = 0;
    for (int run = 0; run < 10 && sightingRunCount < 4; run++) {
      String outputDirectory = sightingRunCount == 0 ? "fuzz" : "fuzz" + run;
      Result fuzz = runSeed(campaign, execution.equals("native") ? 1 : 1 + run, outputDirectory);
      assertThat(fuzz.exitCode()).as(fuzz.stderr()).isIn(0, 1);
      assertThat(
              Json.MAPPER
                  .readTree(directory.resolve(outputDirectory).resolve("run.json").toFile())
                  .at("/parameters/mode")
                  .asText()
                  .equals("sandbox"))
          .as("whether the run was sandboxed")
          .isEqualTo(execution.equals("auto") && Sandbox.findUnavailabilityCause().isEmpty());
      sightingRunCount += fuzz.exitCode();
    }
    assertThat(sightingRunCount).isEqualTo(4);

    Result shrink =
        runIsofarm(
            directory,
            "shrink",
            findFile("fuzz", "1-*.finding"),
            "--campaign",
            campaign,
            "--out",
            "shrunk");
    assertThat(shrink.stdout()).as(shrink.stderr()).contains("kill node 1", "start node 1");
    Path caseFile = findFile("shrunk/cases", "*.json");
    Case published = CaseFormat.readCase(caseFile);
    // A read can precede the run's await step. The case then waits for the node in a connect step.
    assertThat(
            published.counterexample().steps().stream()
                .map(step -> step.action().getName())
                .dropWhile(name -> !name.equals("start")))
        .containsAnyOf("await-recovery", "connect");
    assertThat(published.label()).isEqualTo(Label.WITNESSED);
    assertThat(published.minimality()).isNotNull();
    assertThat(published.counterexample().countOperations()).isLessThanOrEqualTo(10);
    assertThat(published.counterexample().steps())
        .filteredOn(step -> step.action().startsFault())
        .hasSize(1);

    assertThat(runIsofarm(directory, "export", caseFile, "--out", "case.py").exitCode()).isZero();
    assertThat(runScript(BUGGY_ENGINE)).isEqualTo(1);
    assertThat(runScript("--engine durable")).isZero();
  }

  @Test
  void exportOfARunThatCrashedAfterAKillReplaysTheKill() throws Exception {
    Files.writeString(
        directory.resolve("failure.json"),
        """
        [{"action": "kill", "node": 1}, {"action": "start", "node": 1},
         {"session": 1, "request": ["BEGIN", "serializable"], "reply": "-CLOSED"}]
        """);
    Result export = runIsofarm(directory, "export", "failure.json", "--out", "case.py");

    assertThat(export.exitCode()).as(export.toString()).isZero();
    assertThat(runScript("--engine durable --crashes 100")).isEqualTo(1);
    assertThat(runScript("--engine durable")).isIn(0, 3);
  }

  @Test
  @ExpectedToFail(value = "known-22", withExceptions = AssertionError.class)
  void seedFixesTheScheduleOfARunWithKills() throws Exception {
    Path campaign = writeKillCampaign("native");
    runSeed(campaign, 1, "first");
    // The first restart of the second run is slow, which lengthens the interval after it.
    List<String> slowCommand =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                "echo >> {data_dir}/../starts; [ $(wc -l < {data_dir}/../starts) != 3 ] || sleep 7; exec \"$@\"",
                "sh"));
    slowCommand.addAll(StandinCommand.build(BUGGY_ENGINE.split(" ")));
    Files.writeString(
        campaign,
        Files.readString(campaign)
            .replaceFirst(
                "command: .*",
                Matcher.quoteReplacement(
                    "command: " + Json.MAPPER.writeValueAsString(slowCommand))));
    runSeed(campaign, 1, "second");

    assertThat(
            Files.mismatch(
                findFile("first", "schedule.jsonl"), findFile("second", "schedule.jsonl")))
        .isEqualTo(-1);
  }

  private Path writeKillCampaign(String execution) throws IOException {
    return writeStandinCampaign(
        directory,
        BUGGY_ENGINE,
        "serializable",
        "model: read-committed",
        "faults: [kill]",
        "execution: " + execution);
  }

  private Result runSeed(Path campaign, int seed, String outputDirectory) throws Exception {
    return runIsofarm(
        directory,
        "fuzz",
        campaign,
        "--seed",
        seed,
        "--operations",
        2_000,
        "--out",
        outputDirectory);
  }

  private Path findFile(String subdirectory, String glob) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve(subdirectory), glob)) {
      return files.iterator().next();
    }
  }

  private int runScript(String standinArguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("python3", "case.py", "--"));
    command.addAll(StandinCommand.build(standinArguments.split(" ")));
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("script.log").toFile())
        .start()
        .waitFor();
  }
}
