package isofarm.history.step;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.config.ConsistencyModel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The JSON form of a step, as case files, history files and wire messages hold it. */
public final class StepJson {
  private StepJson() {}

  /** Returns the JSON text of each step. If the steps name several nodes, so does each request. */
  public static List<String> formatSteps(List<Step> steps) throws JsonProcessingException {
    boolean hasSeveralNodes = steps.stream().map(Step::action).anyMatch(StepJson::namesSecondNode);
    int[] nodes = findSessionNodes(steps);
    List<String> lines = new ArrayList<>(steps.size());
    for (Step step : steps) {
      ObjectNode line = Json.MAPPER.createObjectNode();
      if (hasSeveralNodes && step.isRequest()) {
        line.put("session", step.session()).put("node", nodes[lines.size()]);
      }
      lines.add(
          Json.MAPPER.writeValueAsString(line.setAll(Json.MAPPER.<ObjectNode>valueToTree(step))));
    }
    return lines;
  }

  private static boolean namesSecondNode(Action action) {
    return action instanceof Action.LinkAction
        || (action instanceof Action.Connect connect && connect.node() > 1)
        || (action instanceof Action.NodeAction fault && fault.node() > 1);
  }

  /** Returns, for each step, the node to which its session is connected. */
  public static int[] findSessionNodes(List<Step> steps) {
    Map<Integer, Integer> nodesBySession = new HashMap<>();
    int[] nodes = new int[steps.size()];
    for (int index = 0; index < nodes.length; index++) {
      Step step = steps.get(index);
      if (step.action() instanceof Action.Connect connect) {
        nodesBySession.put(step.session(), connect.node());
      }
      nodes[index] = nodesBySession.getOrDefault(step.session(), 1);
    }
    return nodes;
  }

  /** Writes one step. Without its reply, it is a line of a schedule. */
  public static void writeStep(JsonGenerator generator, Step step, boolean includesReply)
      throws IOException {
    generator.writeStartObject();
    if (step.isRequest()) {
      writeRequestFields(generator, step, includesReply);
    } else {
      ActionJson.writeFields(generator, step);
    }
    generator.writeEndObject();
  }

  private static void writeRequestFields(JsonGenerator generator, Step step, boolean includesReply)
      throws IOException {
    generator.writeNumberField("session", step.session());
    generator.writeFieldName("request");
    writeStrings(generator, step.request().listWords());
    if (step.request().form() != 0) {
      generator.writeNumberField("form", step.request().form());
    }
    ConsistencyModel ownModel = TransactionMode.findOwnModel(step);
    if (ownModel != null) {
      generator.writeStringField("model", ownModel.toString());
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
        return new StepParser(parser).parseStep();
      } catch (InvalidInputException e) {
        throw JsonMappingException.from(parser, e.getMessage(), e);
      }
    }
  }
}
