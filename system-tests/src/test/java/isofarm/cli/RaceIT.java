package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A race between the threads of a server, from its sighting to its fix, in each execution mode. */
class RaceIT {
  private static final Path SERVER =
      ROOT.resolve("system-tests/src/test/resources/verdict_server.py");

  @TempDir Path directory;

  @Test
  void raceBecomesARepeatedCaseThatTheFixedBuildPasses() throws Exception {
    Path broken = writeCampaign("broken", "unlock_before_install 1", "", "native");
    Path fixed = writeCampaign("fixed", "", "", "native");

    assertExitCode(0, "fuzz", fixed, "--seed=0", "--operations=3000", "--out=clean");
    assertExitCode(1, "fuzz", broken, "--seed=0", "--operations=6000", "--out=run");
    Path finding = findFile("run", ".finding");
    assertExitCode(1, "shrink", finding, "--campaign", broken, "--out=out");

    Path caseFile = findFile("out/cases", ".json");
    JsonNode stored = Json.MAPPER.readTree(caseFile.toFile());
    assertThat(stored.path("minimal").asBoolean()).isTrue();
    assertThat(stored.findValues("request"))
        .filteredOn(request -> request.path(0).asText().equals("BEGIN"))
        .hasSize(stored.path("transaction_count").asInt() * stored.at("/repeat/count").asInt());

    assertExitCode(1, "replay", caseFile, "--campaign", broken);
    assertExitCode(0, "replay", caseFile, "--campaign", fixed);
    assertExitCode(0, "export", caseFile, "--out=case.py");
    assertThat(runExport(broken)).isEqualTo(1);
    assertThat(runExport(fixed)).isZero();
  }

  @Test
  void raceBecomesAPreemptionWhoseExportPassesTheFixedBuild() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Path broken = writeCampaign("broken", "unlock_before_install 1", "", "auto");
    Path fixed = writeCampaign("fixed", "", "", "auto");

    assertExitCode(0, "fuzz", fixed, "--seed=0", "--operations=3000", "--out=clean");
    assertExitCode(1, "fuzz", broken, "--seed=0", "--operations=6000", "--out=run");
    assertExitCode(1, "shrink", findFile("run", ".finding"), "--campaign", broken, "--out=out");

    Path caseFile = findFile("out/cases", ".json");
    assertThat(caseFile).content().contains("\"preempt\"");
    assertExitCode(0, "export", caseFile, "--out=case.py");
    assertThat(runScript(broken, "--campaign", broken.toString())).isEqualTo(1);
    assertThat(runScript(fixed, "--campaign", fixed.toString())).isZero();
  }

  /** On one core, only a preemption lets another commit into this window. */
  @ParameterizedTest
  @ValueSource(strings = {"native", "auto"})
  void raceIsFoundAlthoughItsWindowHasNoSleep(String execution) throws Exception {
    Path campaign = writeCampaign("broken", "compute_before_install 1", "", execution);

    // The race occurs about once in 1,000 operations.
    assertExitCode(1, "fuzz", campaign, "--seed=0", "--operations=30000", "--out=run");
  }

  @ParameterizedTest
  @ValueSource(strings = {"native", "auto"})
  void everyInstanceGetsTheCoresThatTheCampaignNames(String execution) throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= 2);
    Path campaign = writeCampaign("wide", "", "cores: 2", execution);

    assertExitCode(0, "run", campaign, "--duration=8s", "--out=out");

    assertThat(Files.readAllLines(campaign.resolveSibling("cores.log"))).containsOnly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "sandbox"})
  void clientsDisconnectDuringCommitsOnATargetWithBatches(String execution) throws Exception {
    assumeTrue(execution.equals("auto") || Sandbox.findUnavailabilityCause().isEmpty());
    Path campaign =
        IsofarmProcess.writeStandinCampaign(
            directory, "--engine serializable", "serializable", "execution: " + execution);
    Files.writeString(
        directory.resolve("run.json"),
        """
        {"parameters": {"format": 4, "strategy": "portfolio", "session_count": 16, "races": "disconnects",
          "operation_count": 40000, "time_limit": "PT1M", "weights": {"disconnect": [0, 1]}}}
        """);

    assertExitCode(0, "fuzz", campaign, "--seed=1", "--parameters=run.json", "--out=out");

    JsonNode run = Json.MAPPER.readTree(directory.resolve("out/run.json").toFile());
    assertThat(run.at("/statistics/unknown_count").asInt()).isPositive();
  }

  private Path writeCampaign(String name, String behavior, String targetKey, String execution)
      throws IOException {
    Path build = Files.createDirectory(directory.resolve(name));
    Files.writeString(build.resolve("build.txt"), behavior);
    return Files.writeString(
        build.resolve("campaign.yaml"),
        """
        target:
          command: [sh, -c, 'nproc >> cores.log; exec python3 -S "$0" "$1" starts.log', '%s', '{port}']
          %s
        isolation: serializable
        execution: %s
        race_share: 1
        """
            .formatted(SERVER, targetKey, execution));
  }

  private void assertExitCode(int expectedCode, Object... arguments) throws Exception {
    Result result = runIsofarm(directory, arguments);
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedCode);
  }

  private Path findFile(String parent, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(parent))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }

  private int runExport(Path campaign) throws Exception {
    return runScript(campaign, "--", "python3", "-S", SERVER.toString(), "{port}", "starts.log");
  }

  private int runScript(Path campaign, String... arguments) throws Exception {
    ProcessBuilder builder = new ProcessBuilder("python3", directory.resolve("case.py").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("ISOFARM", IsofarmProcess.LAUNCHER.toString());
    return builder
        .directory(campaign.getParent().toFile())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }
}
