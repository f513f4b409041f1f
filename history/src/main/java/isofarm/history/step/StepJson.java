package isofarm.history.step;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import isofarm.config.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The JSON form of a step, as case files, history files and wire messages hold it. */
public final class StepJson {
  private static final Set<String> FIELDS =
      Set.of("session", "request", "form", "blocked", "delay", "raced", "reply", "sql");

  /** Marks a step that is {@code blocked} and gives no {@code delay}. */
  private static final int UNKNOWN_DELAY = Integer.MAX_VALUE;

  private StepJson() {}

  /** Writes one step. Without its reply, it is a line of a schedule. */
  public static void writeStep(JsonGenerator generator, Step step, boolean includesReply)
      throws IOException {
    generator.writeStartObject();
    generator.writeNumberField("session", step.session());
    generator.writeFieldName("request");
    writeStrings(generator, step.request().listWords());
    if (step.request().form() != 0) {
      generator.writeNumberField("form", step.request().form());
    }
    if (step.isBlocked()) {
      generator.writeBooleanField("blocked", true);
      generator.writeNumberField("delay", step.delay());
    }
    if (step.raced()) {
      generator.writeBooleanField("raced", true);
    }
    if (includesReply) {
      generator.writeFieldName("reply");
      writeReply(generator, step.reply());
    }
    if (step.sql() != null) {
      generator.writeStringField("sql", step.sql());
    }
    generator.writeEndObject();
  }

  private static void writeReply(JsonGenerator generator, Reply reply) throws IOException {
    if (reply instanceof Reply.Status status) {
      generator.writeString("+" + status.text());
    } else if (reply instanceof Reply.Failure failure) {
      generator.writeString("-" + failure.text());
    } else if (reply instanceof Reply.Rows rows) {
      writeStrings(generator, rows.keysAndValues());
    } else if (!(reply instanceof Reply.Value value)) {
      generator.writeNull();
    } else if (value.text().startsWith("+") || value.text().startsWith("-")) {
      generator.writeStartObject();
      generator.writeStringField("bulk", value.text());
      generator.writeEndObject();
    } else {
      generator.writeString(value.text());
    }
  }

  private static void writeStrings(JsonGenerator generator, List<String> strings)
      throws IOException {
    generator.writeArray(strings.toArray(String[]::new), 0, strings.size());
  }

  /** Parses one step. Pass the complete list to {@link #resolveDelays} afterwards. */
  public static Step parseStep(JsonNode node) {
    if (!node.isObject()) {
      throw new InvalidInputException("expected a step object, got " + node);
    }
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (!FIELDS.contains(field.getKey())) {
        throw new InvalidInputException("unknown step field '" + field.getKey() + "'");
      }
    }
    int form = node.has("form") ? parseCount(node, "form") : 0;
    int delay = parseFlag(node, "blocked") ? UNKNOWN_DELAY : 0;
    return new Step(
        parseCount(node, "session"),
        Request.parseWords(parseStrings(getField(node, "request")), form),
        parseReply(getField(node, "reply")),
        node.has("delay") ? parseCount(node, "delay") : delay,
        parseFlag(node, "raced"),
        node.path("sql").textValue());
  }

  /** Gives a blocked step with no stated delay the latest reply position that is possible. */
  public static List<Step> resolveDelays(List<Step> steps) {
    List<Step> resolved = new ArrayList<>(steps);
    Map<Integer, Integer> nextIndexOfSession = new HashMap<>();
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      Integer nextIndex = nextIndexOfSession.put(step.session(), index);
      if (step.delay() == UNKNOWN_DELAY) {
        int delay = (nextIndex == null ? steps.size() : nextIndex) - index - 1;
        resolved.set(
            index,
            new Step(
                step.session(), step.request(), step.reply(), delay, step.raced(), step.sql()));
      }
    }
    return resolved;
  }

  private static Reply parseReply(JsonNode node) {
    if (node.isNull()) {
      return Reply.NIL;
    } else if (node.isArray()) {
      return new Reply.Rows(parseStrings(node));
    } else if (node.path("bulk").isTextual()) {
      return new Reply.Value(node.path("bulk").textValue());
    } else if (!node.isTextual()) {
      throw new InvalidInputException("expected a string, an array or null as reply, got " + node);
    }
    String text = node.textValue();
    if (text.startsWith("+")) {
      return text.equals("+OK") ? Reply.OK : new Reply.Status(text.substring(1));
    }
    return text.startsWith("-") ? new Reply.Failure(text.substring(1)) : new Reply.Value(text);
  }

  private static List<String> parseStrings(JsonNode node) {
    if (!node.isArray() || !node.valueStream().allMatch(JsonNode::isTextual)) {
      throw new InvalidInputException("expected an array of strings, got " + node);
    }
    return node.valueStream().map(JsonNode::textValue).toList();
  }

  private static JsonNode getField(JsonNode node, String name) {
    if (!node.has(name)) {
      throw new InvalidInputException("the step has no field '" + name + "'");
    }
    return node.path(name);
  }

  private static int parseCount(JsonNode node, String name) {
    JsonNode field = getField(node, name);
    if (!field.isInt() || field.intValue() < 0) {
      throw new InvalidInputException(
          "expected a non-negative integer as " + name + ", got " + field);
    }
    return field.intValue();
  }

  private static boolean parseFlag(JsonNode node, String name) {
    if (node.has(name) && !node.path(name).isBoolean()) {
      throw new InvalidInputException(
          "expected true or false as " + name + ", got " + node.path(name));
    }
    return node.path(name).booleanValue();
  }

  static final class Serializer extends JsonSerializer<Step> {
    @Override
    public void serialize(Step step, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      writeStep(generator, step, true);
    }
  }

  static final class Deserializer extends JsonDeserializer<Step> {
    @Override
    public Step deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      try {
        return parseStep(context.readTree(parser));
      } catch (InvalidInputException e) {
        throw JsonMappingException.from(parser, e.getMessage(), e);
      }
    }
  }
}
