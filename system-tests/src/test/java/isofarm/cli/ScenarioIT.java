package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The kinds of race that scenarios reach in a C++ server with locks, an undo log and a cache. */
class ScenarioIT {
  private static final Path SOURCE =
      ROOT.resolve("system-tests/src/test/resources/locking_server.cc");

  /** Each race fails at least every third run. Seed 16 would have rounds instead of scenarios. */
  private static final int MAX_SEED = 15;

  @TempDir static Path directory;

  @BeforeAll
  static void buildServer() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Path program = Files.createDirectory(directory.resolve("bundle")).resolve("server");
    ProcessBuilder compiler =
        new ProcessBuilder(
            "g++", "-g", "-O1", "-std=c++17", "-pthread", SOURCE.toString(), "-o" + program);
    assertThat(compiler.inheritIO().start().waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"early-unlock", "late-owner", "late-clean"})
  void raceIsSighted(String race) throws Exception {
    Result result = runSeed(race, 1);
    for (int seed = 2; seed <= MAX_SEED && result.exitCode() == 0; seed++) {
      result = runSeed(race, seed);
    }

    assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
  }

  @Test
  void correctServerPasses() throws Exception {
    Result result = runSeed("none", 1);

    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  private static Result runSeed(String race, int seed) throws Exception {
    Path campaign =
        Files.writeString(
            directory.resolve(race + ".yaml"),
            """
            target: {bundle: bundle, command: [./server, "{port}", %s]}
            isolation: serializable
            model: strict-serializable
            execution: sandbox
            race_share: 1
            """
                .formatted(race));
    return runIsofarm(
        directory, "fuzz", campaign, "--seed=" + seed, "--operations=8000", "--out=" + race + seed);
  }
}
