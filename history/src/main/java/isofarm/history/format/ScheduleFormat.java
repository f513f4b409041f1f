package isofarm.history.format;

import com.fasterxml.jackson.core.JsonGenerator;
import isofarm.base.InputFiles;
import isofarm.base.Json;
import isofarm.history.step.Step;
import isofarm.history.step.StepJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
      generator.writeNumberField("format", FormatVersion.chooseVersion(steps));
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
    try (input) {
      return StepFileReader.readSteps(input);
    }
  }
}
