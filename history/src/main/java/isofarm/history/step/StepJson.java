package isofarm.history.step;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.util.List;

/** The JSON form of a step, as case files, history files and wire messages hold it. */
public final class StepJson {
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
