package isofarm.yardstick.evaluation;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.history.format.FindingFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What workers wrote to the directory in ISOFARM_TRIAGE_LOG.
 *
 * @param sightings for each examined sighting, its lines in order: one for each step of its triage
 */
record TriageLog(Path directory, List<List<JsonNode>> sightings) {
  static TriageLog readLog(Path directory) throws IOException {
    var sightings = new ArrayList<List<JsonNode>>();
    for (Path logFile : Evidence.listFiles(directory, ".jsonl")) {
      Map<JsonNode, List<JsonNode>> linesBySighting = new LinkedHashMap<>();
      for (String text : Files.readAllLines(logFile)) {
        JsonNode line = Json.MAPPER.readTree(text);
        linesBySighting
            .computeIfAbsent(line.required("sighting"), id -> new ArrayList<>())
            .add(line);
      }
      sightings.addAll(linesBySighting.values());
    }
    return new TriageLog(directory, sightings);
  }

  List<Evidence> listEvidence() {
    var evidence = new ArrayList<Evidence>();
    for (List<JsonNode> lines : sightings) {
      JsonNode lastLine = lines.get(lines.size() - 1);
      String outcome = lastLine.path("stage").asText() + ":" + lastLine.path("outcome").asText();
      boolean isReduced = lines.stream().anyMatch(line -> line.has("reduced"));
      for (JsonNode line : lines) {
        if (line.has("reduced")) {
          evidence.add(createEvidence(Loss.Stage.MERGED, line, "reduced", outcome));
        }
        if (line.has("slice")) {
          Loss.Stage stage = isReduced ? Loss.Stage.SLIPPED : Loss.Stage.NOT_REDUCED;
          evidence.add(createEvidence(stage, line, "slice", outcome));
        }
      }
    }
    return evidence;
  }

  private Evidence createEvidence(
      Loss.Stage stage, JsonNode line, String fileField, String outcome) {
    Path file = directory.resolve(line.required(fileField).asText());
    return new Evidence(
        stage,
        file,
        outcome,
        line.path("cause").asText(),
        () -> Probe.forSchedule(FindingFormat.readFinding(file).counterexample()));
  }
}
