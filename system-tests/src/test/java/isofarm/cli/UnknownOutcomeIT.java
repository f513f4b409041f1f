package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Closed connections and refusals that a correct target could also give. */
class UnknownOutcomeIT {
  private static final Path SERVER =
      ROOT.resolve("system-tests/src/test/resources/verdict_server.py");

  @TempDir Path directory;

  @Test
  void connectionThatClosesAtFewDeletesBecomesAReliableCase() throws Exception {
    Path broken = writeCampaign("broken", "disconnect_at_delete 0.03", "");
    Path fixed = writeCampaign("fixed", "", "");

    runCommand(1, "fuzz", broken, "--seed=1", "--operations=30000", "--out=run");
    runCommand(1, "shrink", findFile("run", ".finding"), "--campaign", broken, "--out=out");

    Path caseFile = findFile("out/cases", ".json");
    JsonNode stored = Json.MAPPER.readTree(caseFile.toFile());
    assertThat(stored.path("minimal").asBoolean()).isTrue();
    assertThat(stored.path("operation_count").asInt()).isEqualTo(1);
    assertThat(stored.at("/repeat/count").asInt()).isGreaterThan(50);
    runCommand(1, "replay", caseFile, "--campaign", broken);
    runCommand(0, "replay", caseFile, "--campaign", fixed);
  }

  @Test
  void undeclaredLimitMakesTheCampaignFileInvalid() throws Exception {
    Path undeclared = writeCampaign("undeclared", "limit_writes 1", "");
    Path declared = writeCampaign("declared", "limit_writes 1", "limits: {transaction_writes: 30}");

    assertThat(runCommand(2, "run", undeclared, "--duration=8s", "--slots=2", "--out=out").stdout())
        .contains("-ERR transaction too large, but target.limits declares no size");
    runCommand(0, "run", declared, "--duration=8s", "--slots=2", "--out=out");
  }

  private Path writeCampaign(String name, String behavior, String targetKey) throws IOException {
    Path build = Files.createDirectory(directory.resolve(name));
    Files.writeString(build.resolve("build.txt"), behavior);
    return Files.writeString(
        build.resolve("campaign.yaml"),
        """
        target:
          command: [python3, -S, '%s', '{port}', '%s']
          %s
        isolation: serializable
        """
            .formatted(SERVER, directory.resolve("starts.log"), targetKey));
  }

  private Result runCommand(int expectedExitCode, Object... arguments) throws Exception {
    Result result = runIsofarm(directory, arguments);
    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isEqualTo(expectedExitCode);
    return result;
  }

  private Path findFile(String subdirectory, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(subdirectory))) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }
}
