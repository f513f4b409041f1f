package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static isofarm.cli.IsofarmProcess.startIsofarm;
import static isofarm.cli.IsofarmProcess.writeStandinCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.ScheduleFormat;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Targets that crash during a run. */
class TargetFailureIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  @Tag("smoke")
  void crashIsReportedAndKeepsTheHistoryAndItsAnomaly() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine snapshot --bug lost-update --statement-delay 1ms",
            "snapshot-isolation");
    try (IsofarmProcess fuzz =
        startIsofarm(
            directory, "fuzz", campaign, "--seed", 5, "--operations", 500_000, "--out", "out")) {
      await().atMost(TIMEOUT).ignoreExceptions().until(this::hasSecondLostUpdate);
      fuzz.getHandle()
          .children()
          .filter(child -> child.info().commandLine().orElse("").contains("StandinMain"))
          .forEach(ProcessHandle::destroyForcibly);

      Result result = fuzz.waitForExit();

      assertThat(result.stderr()).contains("exited with code 137 (signal 9)");
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(
              runIsofarm(directory, "check", "out/history.jsonl", "--model", "snapshot-isolation")
                  .stdout())
          .contains("lost-update");
      assertThat(listActions(ScheduleFormat.readHistory(directory.resolve("out/history.jsonl"))))
          .startsWith(
              listActions(
                  FindingFormat.readFinding(directory.resolve("out/1-lost-update.finding"))
                      .counterexample()
                      .steps()));
    }
  }

  @Test
  void suspensionOfAllProcessesIsNoHang() throws Exception {
    Path campaign =
        writeStandinCampaign(
            directory,
            "--engine snapshot --bug lost-update --statement-delay 1ms",
            "snapshot-isolation");
    Files.writeString(
        campaign,
        Files.readString(campaign)
            .replace("target:", "target:\n  statement_timeout: 2s\n  stop_timeout: 100ms"));
    try (IsofarmProcess fuzz =
        startIsofarm(
            directory, "fuzz", campaign, "--seed", 5, "--operations", 500_000, "--out", "out")) {
      await().atMost(TIMEOUT).ignoreExceptions().until(this::hasSecondLostUpdate);
      String targetIds =
          fuzz.getHandle()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains("StandinMain"))
              .map(child -> Long.toString(child.pid()))
              .collect(Collectors.joining(" "));
      // The target stops first and stays stopped, so that the timeout certainly expires.
      String script = "kill -STOP $1; sleep 0.3; kill -STOP $0; sleep 3; kill -CONT $0";
      new ProcessBuilder("sh", "-c", script, Long.toString(fuzz.getHandle().pid()), targetIds)
          .start()
          .waitFor();

      Result result = fuzz.waitForExit();

      assertThat(result.stderr()).contains("while isofarm was suspended");
      assertThat(directory.resolve("out")).isDirectoryNotContaining("glob:**hang.finding");
    }
  }

  private static Action[] listActions(List<Step> steps) {
    return steps.stream().map(Step::action).toArray(Action[]::new);
  }

  /** Later writes of this seed make its first lost update ambiguous in the whole history. */
  private boolean hasSecondLostUpdate() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("out"))) {
      return files.filter(file -> file.toString().endsWith("lost-update.finding")).count() >= 2;
    }
  }

  @Test
  void buildThatCrashesInEveryRunStopsTheCampaignEarlyWithOneGroupOfFailures() throws Exception {
    Path campaign =
        writeStandinCampaign(directory, "--engine serializable --crashes 30", "serializable");

    Result result =
        runIsofarm(
            directory,
            "run",
            campaign,
            "--out",
            "out",
            "--duration",
            "8h",
            "--workers",
            2,
            "--slots",
            1);

    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    assertThat(result.stdout()).contains("exited with code 134");
    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.get("groups")).hasSize(1);
    assertThat(report.at("/groups/0/anomaly").asText()).isEqualTo("crash");
    assertThat(report.get("target_failures")).hasSize(1);
    assertThat(report.at("/target_failures/0/count").asInt())
        // The early stop can end the last run of each slot before its crash.
        .isCloseTo(report.at("/totals/seed_count").asInt() - 1, within(1))
        .isGreaterThanOrEqualTo(20);
    assertThat(report.at("/target_failures/0/log").asText()).contains("injected crash");
    assertThat(directory.resolve("out/failures")).isNotEmptyDirectory();
  }
}
