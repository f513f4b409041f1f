package isofarm.history.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import isofarm.config.InvalidInputException;
import isofarm.config.Json;
import isofarm.history.step.Step;
import isofarm.history.step.StepJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Schedule and history files: a header line, then one JSON step per line. */
public final class ScheduleFormat {
  private ScheduleFormat() {}

  /** Writes the requests in release order and which of them blocked, without replies. */
  public static void writeSchedule(Path file, List<Step> steps) throws IOException {
    writeSteps(file, steps, false);
  }

  /** Writes the schedule with every reply. */
  public static void writeHistory(Path file, List<Step> steps) throws IOException {
    writeSteps(file, steps, true);
  }

  private static void writeSteps(Path file, List<Step> steps, boolean includesReplies)
      throws IOException {
    try (JsonGenerator generator = Json.MAPPER.createGenerator(Files.newOutputStream(file))) {
      generator.setRootValueSeparator(null);
      generator.writeStartObject();
      generator.writeNumberField("format", FormatVersion.CURRENT);
      generator.writeStringField("content", includesReplies ? "history" : "schedule");
      generator.writeEndObject();
      for (Step step : steps) {
        generator.writeRaw('\n');
        StepJson.writeStep(generator, step, includesReplies);
      }
      generator.writeRaw('\n');
    }
  }

  public static List<Step> readHistory(Path file) {
    return InputFiles.readFile(file, () -> readHistory(Files.newInputStream(file)));
  }

  /** Reads and closes {@code input}: a history file, an array of steps or a case file. */
  public static List<Step> readHistory(InputStream input) throws IOException {
    List<Step> steps = new ArrayList<>();
    try (JsonParser parser = Json.MAPPER.createParser(input)) {
      while (parser.nextToken() != null) {
        int lineNumber = parser.currentTokenLocation().getLineNr();
        JsonNode node = Json.MAPPER.readTree(parser);
        try {
          addSteps(node, steps);
        } catch (InvalidInputException e) {
          throw new InvalidInputException("line " + lineNumber + ": " + e.getMessage(), e);
        }
      }
    }
    return StepJson.resolveDelays(steps);
  }

  private static void addSteps(JsonNode node, List<Step> steps) {
    if (node.has("format")) {
      FormatVersion.checkVersion(node.path("format").toString());
    }
    if (node.path("content").asText().equals("schedule")) {
      throw new InvalidInputException("a schedule has no replies; expected a history");
    }
    if (node.isArray()) {
      steps.addAll(parseSteps(node));
    } else if (node.has("steps")) {
      steps.addAll(parseSteps(node.path("steps")));
    } else if (!node.has("format")) {
      steps.add(StepJson.parseStep(node));
    }
  }

  /** Parses an array of steps and leaves their delays unresolved. */
  static List<Step> parseSteps(JsonNode array) {
    if (!array.isArray()) {
      throw new InvalidInputException("expected an array as steps");
    }
    List<Step> steps = new ArrayList<>(array.size());
    for (JsonNode element : array) {
      try {
        steps.add(StepJson.parseStep(element));
      } catch (InvalidInputException e) {
        throw new InvalidInputException("steps[" + steps.size() + "]: " + e.getMessage(), e);
      }
    }
    return steps;
  }
}
