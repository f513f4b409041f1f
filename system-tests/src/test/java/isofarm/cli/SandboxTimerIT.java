package isofarm.cli;

import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.history.finding.Case;
import isofarm.history.finding.Label;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.ScheduleFormat;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sandboxed runs reach timers of minutes and hours, but not during a fault. */
class SandboxTimerIT {
  private static final Path SERVER = Path.of("src/test/resources/timer_server.py").toAbsolutePath();
  private static final int HALF_HOUR_MILLIS = 1_800_000;

  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private void writeCampaign(String option, String faults) throws Exception {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "isolation: serializable\nexecution: sandbox\nfaults: [%s]\ntarget:\n  command: "
                .formatted(faults)
            + Json.MAPPER.writeValueAsString(
                List.of("python3", SERVER.toString(), "{port}", option)));
  }

  /** Fuzzes successive seeds until one sleeps for half an hour, and returns that run's result. */
  private Result fuzzUntilLongSleep(String option) throws Exception {
    writeCampaign(option, "");
    for (int seed = 1; seed <= 10; seed++) {
      Result result =
          runIsofarm(
              directory, "fuzz", "campaign.yaml", "--seed", seed, "--operations=3000", "--out=run");
      if (findLongestSleep(ScheduleFormat.readHistory(directory.resolve("run/history.jsonl")))
          > HALF_HOUR_MILLIS) {
        return result;
      }
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
    throw new AssertionError("none of 10 runs slept for half an hour");
  }

  private static int findLongestSleep(List<Step> steps) {
    return steps.stream()
        .mapToInt(step -> step.action() instanceof Action.Sleep sleep ? sleep.millis() : 0)
        .max()
        .orElse(0);
  }

  @Test
  void expiredTransactionsAndConnectionsAreNoFailure() throws Exception {
    Result result = fuzzUntilLongSleep("timeouts");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(directory.resolve("run/history.jsonl"))
        .content()
        .contains("-ERR no such", "-CLOSED");
  }

  @Test
  void bugOfALongTimerGetsAnExactCase() throws Exception {
    assertThat(fuzzUntilLongSleep("purge").exitCode()).isEqualTo(1);

    Result result =
        runIsofarm(
            directory,
            "shrink",
            findFile("run", "1-*.finding"),
            "--campaign=campaign.yaml",
            "--out=shrunk");

    assertThat(result.stdout()).contains("needs elapsed time");
    Case shrunk = CaseFormat.readCase(findFile("shrunk/cases", "*.json"));
    assertThat(shrunk.label()).isNotEqualTo(Label.FLAKY);
    assertThat(shrunk.counterexample().steps().get(0).action()).isInstanceOf(Action.Seed.class);
    assertThat(findLongestSleep(shrunk.counterexample().steps()))
        .isBetween(HALF_HOUR_MILLIS, 7 * HALF_HOUR_MILLIS);
  }

  @Test
  void pauseDoesNotOutlastALeaseOfSeveralStatementTimeouts() throws Exception {
    writeCampaign("lease", "pause");

    for (int seed = 1; seed <= 3; seed++) {
      Result result =
          runIsofarm(
              directory, "fuzz", "campaign.yaml", "--seed", seed, "--operations=3000", "--out=run");

      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
  }

  private Path findFile(String subdirectory, String glob) throws Exception {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve(subdirectory), glob)) {
      return files.iterator().next();
    }
  }
}
