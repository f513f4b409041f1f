package isofarm.yardstick;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The isofarm launcher under test, used only through its documented commands. */
record Isofarm(Path launcher) {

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

  /** Replays {@code caseFile} once on the server at {@code port}, and returns whether it failed. */
  boolean reproducesCase(Path caseFile, int port, Path resultFile)
      throws IOException, InterruptedException {
    runCommand(resultFile, "replay", caseFile.toString(), "--attach=" + port, "--json");
    JsonNode hits = Score.MAPPER.readTree(resultFile.toFile()).path("hits");
    if (!hits.isNumber()) {
      throw new IOException("isofarm replay printed no hit count; see " + resultFile + ".err");
    }
    return hits.asInt() > 0;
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
