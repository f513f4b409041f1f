package isofarm.yardstick;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The isofarm launcher under test, used only through its documented commands. */
record Isofarm(Path launcher) {
  /** More than one, because an engine's timer can make a single replay miss. */
  private static final int REPLAY_COUNT = 3;

  /** Runs {@code campaignFile} and returns its report.json. */
  JsonNode runCampaign(Path campaignFile, Path reportDirectory)
      throws IOException, InterruptedException {
    Path logFile = campaignFile.resolveSibling("run.log");
    runCommand(logFile, "run", campaignFile.toString(), "--out=" + reportDirectory);
    Path reportFile = reportDirectory.resolve("report.json");
    if (!Files.exists(reportFile)) {
      throw new IOException("isofarm run wrote no report; see " + logFile + ".err");
    }
    return Score.MAPPER.readTree(reportFile.toFile());
  }

  /**
   * Returns whether most replays of {@code caseFile} fail on the target of {@code campaignFile}.
   */
  boolean reproducesCase(Path caseFile, Path campaignFile)
      throws IOException, InterruptedException {
    Path resultFile = Path.of(campaignFile + ".json");
    runCommand(
        resultFile,
        "replay",
        caseFile.toString(),
        "--campaign=" + campaignFile,
        "--runs=" + REPLAY_COUNT,
        "--slots=1",
        "--json");
    JsonNode hits = Score.MAPPER.readTree(resultFile.toFile()).path("hits");
    if (!hits.isNumber()) {
      throw new IOException("isofarm replay printed no hit count; see " + resultFile + ".err");
    }
    return 2 * hits.asInt() > REPLAY_COUNT;
  }

  private void runCommand(Path outputFile, String... arguments)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(arguments));
    new ProcessBuilder(command)
        .redirectOutput(outputFile.toFile())
        .redirectError(Path.of(outputFile + ".err").toFile())
        .start()
        .waitFor();
  }
}
