package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.sandbox.Sandbox;
import isofarm.standin.StandinCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The stand-in takes further options from a variable that is not in {@code env}. */
class InheritedVariableIT {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(value = "unrecorded-input", withExceptions = AssertionError.class)
  void storedBuildKeepsTheValueOfItsInheritedVariable() throws Exception {
    Path campaign = writeCampaign("native");
    for (String options : List.of("", "--bug lost-update")) {
      IsofarmProcess.runWithEnvironment(
          directory,
          Map.of("STANDIN_OPTIONS", options),
          "run",
          campaign,
          "--seeds=1",
          "--workers=1",
          "--slots=1",
          "--out=out");
    }

    assertThat(readJson("out/report.json").requiredAt("/cases/0").at("/baseline/verdict").asText())
        .isEqualTo("absent");
  }

  @Test
  @ExpectedToFail(value = "unrecorded-input", withExceptions = AssertionError.class)
  void unusedInheritedVariableKeepsTheTrace() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Path campaign = writeCampaign("sandbox");
    List<JsonNode> hashes = new ArrayList<>();
    for (String value : List.of("1", "1".repeat(100))) {
      String output = "out" + value.length();
      IsofarmProcess.runWithEnvironment(
          directory,
          Map.of("UNUSED", value),
          "fuzz",
          campaign,
          "--seed=1",
          "--operations=100",
          "--out=" + output);
      hashes.add(readJson(output + "/run.json").required("trace_hash"));
    }

    assertThat(hashes.get(1)).isEqualTo(hashes.get(0));
  }

  private Path writeCampaign(String execution) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "exec \"$@\" $STANDIN_OPTIONS", "sh"));
    command.addAll(StandinCommand.build("--engine", "snapshot"));
    return Files.writeString(
        directory.resolve("campaign.yaml"),
        "{target: {command: %s}, isolation: snapshot-isolation, execution: %s}"
            .formatted(Json.MAPPER.writeValueAsString(command), execution));
  }

  private JsonNode readJson(String file) throws Exception {
    return Json.MAPPER.readTree(directory.resolve(file).toFile());
  }
}
