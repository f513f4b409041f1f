package isofarm.history.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import isofarm.base.DurableFiles;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.Proof;
import isofarm.history.proof.TargetFailure.Crash;
import isofarm.history.proof.TargetFailure.ErrorReply;
import isofarm.history.proof.TargetFailure.Hang;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Rotation;
import isofarm.history.step.Step;
import isofarm.history.step.StepJson;
import isofarm.history.step.StepParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The self-contained JSON case file. */
public final class CaseFormat {
  private static final List<String> REQUIRED_NESTED_FIELDS =
      List.of(
          "/proof/cycle",
          "/proof/observations",
          "/target/protocol",
          "/target/command",
          "/target/directory",
          "/target/env",
          "/target/settings",
          "/target/start_timeout",
          "/target/statement_timeout",
          "/target/stop_timeout");

  private CaseFormat() {}

  /** Replaces {@code file} atomically. */
  public static void writeCase(Path file, Case source) throws IOException {
    DurableFiles.writeAtomically(file, encodeCase(source));
  }

  public static Case readCase(Path file) {
    return InputFiles.readFile(file, () -> decodeCase(Files.readAllBytes(file)));
  }

  /** Returns indented JSON with one step per line. */
  public static byte[] encodeCase(Case source) {
    Counterexample counterexample = source.counterexample();
    ObjectNode root = Json.MAPPER.createObjectNode();
    root.put("format", FormatVersion.chooseVersion(source.origin(), counterexample))
        .put("id", source.id())
        .put("group", source.group());
    ObjectNode failure = Json.MAPPER.valueToTree(counterexample.failure());
    root.setAll(failure.<ObjectNode>without("proof"));
    root.putPOJO("label", source.label())
        .put("minimal", source.minimality() != null)
        .putPOJO("minimality", source.minimality())
        .put("transaction_count", counterexample.countTransactions())
        .put("operation_count", counterexample.countOperations())
        .put("published_after_seconds", source.publishedAfterSeconds())
        .put("file", "cases/" + source.id() + ".json")
        .putPOJO("replays", source.replays());
    root.setAll((ObjectNode) Json.MAPPER.valueToTree(source.origin()));
    Optional<RaceBlock> block = RaceBlock.fromSchedule(counterexample.steps());
    block.ifPresent(each -> root.putPOJO("repeat", each.repeat()));
    Optional<Rotation> rotation = Rotation.fromSchedule(counterexample.steps());
    rotation.ifPresent(
        each ->
            root.putPOJO("rotate", each.rotate()).put("rotated_step_count", each.steps().size()));
    ArrayNode steps = root.putArray("steps");
    root.putPOJO("proof", counterexample.failure().proof()).put("target_log", source.targetLog());
    try {
      for (String line :
          StepJson.formatSteps(
              block
                  .map(RaceBlock::expandSteps)
                  .or(() -> rotation.map(Rotation::expandSteps))
                  .orElse(counterexample.steps()))) {
        steps.addRawValue(new RawValue(line));
      }
      DefaultIndenter indenter = new DefaultIndenter("  ", "\n");
      DefaultPrettyPrinter printer =
          new DefaultPrettyPrinter().withObjectIndenter(indenter).withArrayIndenter(indenter);
      return (Json.MAPPER.writer(printer).writeValueAsString(root) + "\n").getBytes(UTF_8);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses a case file, or throws {@link InvalidInputException}. */
  public static Case decodeCase(byte[] content) {
    try (JsonParser parser = Json.INPUT_MAPPER.createParser(content)) {
      JsonNode root = Json.MAPPER.readTree(parser);
      if (root == null) {
        throw new InvalidInputException("not a case file: it is empty");
      }
      if (parser.nextToken() != null) {
        throw new InvalidInputException(
            "not a case file: a second JSON value starts on line "
                + parser.currentTokenLocation().getLineNr()
                + ", as in a history; `fuzz` writes its findings to *.finding");
      }
      return parseCase(root);
    } catch (IOException e) {
      throw new InvalidInputException(InputFiles.describeFailure(e), e);
    }
  }

  private static Case parseCase(JsonNode root) throws IOException {
    FormatVersion.checkVersion(parseField(root, "format", JsonNode.class).toString());
    List<Step> steps =
        StepParser.resolveDelays(
            StepFileReader.parseSteps(parseField(root, "steps", JsonNode.class)));
    for (String pointer : REQUIRED_NESTED_FIELDS) {
      if (root.at(pointer).isMissingNode() || root.at(pointer).isNull()) {
        throw new InvalidInputException(
            "not a case file: the field '" + pointer.substring(1) + "' is missing");
      }
    }
    RunOrigin origin =
        new RunOrigin(
            parseField(root, "seed", Long.class),
            root.has("parameters") ? root.path("parameters") : Json.MAPPER.createObjectNode(),
            parseField(root, "build", String.class),
            parseField(root, "target", TargetSpec.class),
            parseField(root, "isolation", IsolationLevel.class),
            parseField(root, "model", ConsistencyModel.class));
    Failure failure = parseFailure(root);
    for (long id : failure.proof().listTransactions()) {
      if (id < 0 || id >= steps.size()) {
        throw new InvalidInputException(
            "the proof cites steps[" + id + "], but the step count is " + steps.size());
      }
    }
    return new Case(
        parseField(root, "id", String.class),
        parseField(root, "group", String.class),
        origin,
        new Counterexample(
            root.has("rotate") ? foldRotation(root, steps) : foldRepetitions(root, steps), failure),
        parseField(root, "label", Label.class),
        parseField(root, "replays", ReplayCounts.class),
        root.hasNonNull("minimality") ? parseField(root, "minimality", Minimality.class) : null,
        root.path("published_after_seconds").doubleValue(),
        root.path("target_log").asText(""));
  }

  /** Returns the schedule of a race block, or {@code steps} if they are not, or no longer, one. */
  private static List<Step> foldRepetitions(JsonNode root, List<Step> steps) {
    Action.Repeat repeat =
        root.has("repeat") ? parseField(root, "repeat", Action.Repeat.class) : null;
    if (repeat == null || repeat.count() < 1 || repeat.count() > steps.size()) {
      return steps;
    }
    RaceBlock block = new RaceBlock(steps.subList(0, steps.size() / repeat.count()), repeat);
    return block.expandSteps().equals(steps) ? block.toSchedule() : steps;
  }

  /** Returns the schedule of a rotation, or {@code steps} if they are no longer one. */
  private static List<Step> foldRotation(JsonNode root, List<Step> steps) {
    Action.Rotate rotate = parseField(root, "rotate", Action.Rotate.class);
    int stepCount = parseField(root, "rotated_step_count", Integer.class);
    if (stepCount < 1
        || rotate.count() < 1
        || rotate.nodeCount() < 1
        || (long) rotate.count() * Math.max(stepCount, rotate.nodeCount()) > steps.size()) {
      return steps;
    }
    Rotation rotation = new Rotation(steps.subList(0, stepCount), rotate);
    return rotation.expandSteps().equals(steps) ? rotation.toSchedule() : steps;
  }

  private static Failure parseFailure(JsonNode root) {
    String name = parseField(root, "anomaly", String.class);
    Supplier<String> cause = () -> parseField(root, "cause", String.class);
    return switch (name) {
      case Crash.NAME -> new Crash(cause.get());
      case Hang.NAME -> new Hang(cause.get());
      case ErrorReply.NAME -> new ErrorReply(cause.get());
      default ->
          new Anomaly(
              name,
              parseField(root, "class", String.class),
              parseField(root, "signature", String.class),
              parseField(root, "weakest_violated_model", ConsistencyModel.class),
              parseField(root, "proof", Proof.class));
    };
  }

  private static <T> T parseField(JsonNode root, String name, Class<T> type) {
    if (!root.hasNonNull(name)) {
      throw new InvalidInputException("not a case file: the field '" + name + "' is missing");
    }
    try {
      // A null or missing number is not 0, except in a target, which gains fields with each format.
      ObjectReader reader =
          name.equals("target")
              ? Json.MAPPER.reader()
              : Json.MAPPER.reader(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
      return reader.treeToValue(root.path(name), type);
    } catch (JsonProcessingException e) {
      String cause =
          e.getCause() instanceof InvalidInputException invalid
              ? invalid.getMessage()
              : e.getOriginalMessage();
      throw new InvalidInputException("field '" + name + "': " + cause, e);
    }
  }
}
