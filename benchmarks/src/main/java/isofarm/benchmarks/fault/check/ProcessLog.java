package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/**
 * What one process recorded.
 *
 * @param sightings the bodies of its {@code sighting} lines
 */
record ProcessLog(
    String name, long startMicros, Collection<RecordedCall> calls, List<JsonNode> sightings) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Returns one log for each process that appended to {@code file}, which may be gzipped. */
  static List<ProcessLog> readFile(Path file, String fileName) {
    List<ProcessLog> logs = new ArrayList<>();
    Map<Long, RecordedCall> calls = new HashMap<>();
    List<JsonNode> sightings = new ArrayList<>();
    String name = fileName;
    try (InputStream raw = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(
                    fileName.endsWith(".gz") ? new GZIPInputStream(raw) : raw,
                    StandardCharsets.UTF_8))) {
      for (String text; (text = reader.readLine()) != null; ) {
        JsonNode line = parseLine(text, fileName);
        long number = line.path("call").asLong();
        switch (line.path("event").asText()) {
          case "start" -> {
            calls = new HashMap<>();
            sightings = new ArrayList<>();
            name = fileName + "#" + (logs.size() + 1);
            logs.add(
                new ProcessLog(name, line.path("time_micros").asLong(), calls.values(), sightings));
          }
          case "sighting" -> sightings.add(line.path("body"));
          case "request" -> {
            // The contents of replay jobs are soft state without a guarantee.
            if (!line.path("route").asText().contains("/replays")) {
              calls.put(number, RecordedCall.fromRequest(name, line));
            }
          }
          case "reply" -> calls.computeIfPresent(number, (unused, call) -> call.withReply(line));
          case "error" -> calls.computeIfPresent(number, (unused, call) -> call.withError(line));
          default -> {}
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
    return logs;
  }

  /**
   * Skips a line that SIGKILL cut off, and keeps the {@code start} line that was appended to it.
   */
  private static JsonNode parseLine(String text, String fileName) {
    try {
      return MAPPER.readTree(text.substring(Math.max(0, text.lastIndexOf("{\"event\":\"start\""))));
    } catch (JsonProcessingException e) {
      System.err.println(fileName + ": skipping an incomplete line");
      return MissingNode.getInstance();
    }
  }
}
