package isofarm.history.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.history.step.Step;
import isofarm.history.step.StepJson;
import isofarm.history.step.StepParser;
import isofarm.history.step.StringCache;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ForkJoinTask;

/** Reads a history file, an array of steps or a case file, and parses its chunks in parallel. */
final class StepFileReader {
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_YAML_COMMENTS).build();
  private static final int CHUNK_BYTES = 1 << 17;
  private static final int MAXIMUM_PENDING_CHUNKS = 16;
  private static final int CACHE_BITS = 14;

  private final List<Step> steps = new ArrayList<>();
  private final StringCache cache = new StringCache(CACHE_BITS);
  private int precedingLineCount;

  /** The result of parsing one chunk. Line numbers are relative to the chunk. */
  private sealed interface Chunk {
    record Valid(List<Step> steps, int lineBreakCount) implements Chunk {}

    record Invalid(int lineNumber, String message, Exception cause) implements Chunk {}
  }

  private StepFileReader() {}

  static List<Step> readSteps(InputStream input) throws IOException {
    StepFileReader reader = new StepFileReader();
    JsonChunks chunks = new JsonChunks(input, CHUNK_BYTES);
    // On one or two cores, a CompletableFuture would start a thread for each chunk.
    Queue<ForkJoinTask<Chunk>> pending = new ArrayDeque<>();
    for (byte[] next = chunks.readChunk(); next != null; next = chunks.readChunk()) {
      InputStream content = new ByteArrayInputStream(next);
      pending.add(ForkJoinTask.adapt(() -> reader.parseChunk(content)).fork());
      if (pending.size() == MAXIMUM_PENDING_CHUNKS) {
        reader.appendChunk(pending.remove().join());
      }
    }
    pending.forEach(chunk -> reader.appendChunk(chunk.join()));
    reader.appendChunk(reader.parseChunk(chunks.openRemainder()));
    return StepParser.resolveDelays(reader.steps);
  }

  private void appendChunk(Chunk chunk) {
    if (chunk instanceof Chunk.Valid valid) {
      steps.addAll(valid.steps());
      precedingLineCount += valid.lineBreakCount();
    } else if (chunk instanceof Chunk.Invalid invalid) {
      throw new InvalidInputException(
          "line " + (precedingLineCount + invalid.lineNumber()) + ": " + invalid.message(),
          invalid.cause());
    }
  }

  private Chunk parseChunk(InputStream content) {
    List<Step> chunkSteps = new ArrayList<>();
    int lineNumber = 1;
    try (JsonParser parser = JSON_FACTORY.createParser(content)) {
      StepParser stepParser = new StepParser(parser, cache);
      while (parser.nextToken() != null) {
        lineNumber = parser.currentTokenLocation().getLineNr();
        if (startsStep(parser)) {
          chunkSteps.add(stepParser.parseStep());
        } else {
          addSteps(Json.MAPPER.readTree(parser), chunkSteps);
        }
      }
      return new Chunk.Valid(chunkSteps, parser.currentLocation().getLineNr() - 1);
    } catch (JsonProcessingException e) {
      return new Chunk.Invalid(
          e.getLocation() == null ? lineNumber : e.getLocation().getLineNr(),
          e.getOriginalMessage(),
          e);
    } catch (IOException | InvalidInputException e) {
      return new Chunk.Invalid(lineNumber, InputFiles.describeFailure(e), e);
    }
  }

  /** Advances to the first field of an object, whose name tells a step from a header or a case. */
  private static boolean startsStep(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      return false;
    }
    String name = parser.nextFieldName();
    if (name == null) {
      throw new InvalidInputException("expected a step object, got {}");
    }
    return StepParser.isStepField(name);
  }

  private static void addSteps(JsonNode node, List<Step> steps) throws IOException {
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
      steps.add(StepParser.parseStep(node));
    }
  }

  /** Parses an array of steps and leaves their delays unresolved. */
  static List<Step> parseSteps(JsonNode array) throws IOException {
    if (!array.isArray()) {
      throw new InvalidInputException("expected an array as steps");
    }
    List<Step> steps = new ArrayList<>(array.size());
    for (JsonNode element : array) {
      try {
        steps.add(StepParser.parseStep(element));
      } catch (InvalidInputException e) {
        throw new InvalidInputException("steps[" + steps.size() + "]: " + e.getMessage(), e);
      }
    }
    int[] nodes = StepJson.findSessionNodes(steps);
    for (int index = 0; index < nodes.length; index++) {
      if (steps.get(index).isRequest()
          && array.path(index).path("node").asInt(nodes[index]) != nodes[index]) {
        throw new InvalidInputException(
            "steps[%d]: the session is connected to node %d; another node needs a connect step"
                .formatted(index, nodes[index]));
      }
    }
    return steps;
  }
}
