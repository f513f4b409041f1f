package isofarm.yardstick.evaluation;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The isofarm launcher under test, used only through its documented commands. */
record Isofarm(Path launcher) {
  /** A run of this length takes a few seconds on the slowest engine. */
  private static final int SAMPLE_OPERATION_COUNT = 20_000;

  /** Runs {@code campaignFile}, with a triage log if {@code triageDirectory} is not null. */
  Report runCampaign(
      Path campaignFile, Path reportDirectory, Path logFile, @Nullable Path triageDirectory)
      throws IOException, InterruptedException {
    ProcessBuilder command =
        buildCommand(logFile, "run", campaignFile.toString(), "--out=" + reportDirectory);
    if (triageDirectory != null) {
      command.environment().put("ISOFARM_TRIAGE_LOG", triageDirectory.toAbsolutePath().toString());
    }
    Instant start = Instant.now();
    command.start().waitFor();
    Path reportFile = reportDirectory.resolve("report.json");
    if (!Files.exists(reportFile)
        || Files.getLastModifiedTime(reportFile).toInstant().isBefore(start)) {
      throw new IOException("isofarm run wrote no report; see " + logFile);
    }
    JsonNode root = Json.MAPPER.readTree(reportFile.toFile());
    if (!root.path("state").asText().equals("finished")) {
      throw new IOException("the campaign's state is " + root.path("state") + "; see " + logFile);
    }
    return new Report(reportDirectory, root);
  }

  /** Fuzzes one seed on each core, and returns the histories that end within {@code timeout}. */
  List<Path> sampleHistories(Path campaignFile, Path outputDirectory, Duration timeout)
      throws IOException, InterruptedException {
    Map<Path, Process> runs = new LinkedHashMap<>();
    for (int seed = 1; seed <= Runtime.getRuntime().availableProcessors(); seed++) {
      Path directory = Files.createDirectories(outputDirectory.resolve("seed-" + seed));
      runs.put(
          directory.resolve("history.jsonl"),
          buildCommand(
                  Path.of(directory + ".log"),
                  "fuzz",
                  campaignFile.toString(),
                  "--seed=" + seed,
                  "--operations=" + SAMPLE_OPERATION_COUNT,
                  "--out=" + directory)
              .start());
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var historyFiles = new ArrayList<Path>();
    for (var run : runs.entrySet()) {
      if (!run.getValue().waitFor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        run.getValue().destroy();
      } else if (Files.exists(run.getKey())) {
        historyFiles.add(run.getKey());
      }
    }
    return historyFiles;
  }

  private ProcessBuilder buildCommand(Path logFile, String... arguments) {
    var command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
  }
}
