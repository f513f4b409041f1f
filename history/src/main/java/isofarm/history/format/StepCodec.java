package isofarm.history.format;

import isofarm.base.Json;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.StepParser;
import isofarm.history.step.Verb;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The compressed binary form of a list of steps. */
public final class StepCodec {
  private static final String KIND = "isofarm steps";
  private static final int MAXIMUM_STEP_COUNT = 32 << 20;

  /** The stored code of a verb is its index here, so only append to this list. */
  private static final List<Verb> VERBS =
      List.of(
          Verb.BEGIN,
          Verb.GET,
          Verb.GETFORUPDATE,
          Verb.PUT,
          Verb.APPEND,
          Verb.DELETE,
          Verb.SCAN,
          Verb.COMMIT,
          Verb.ROLLBACK,
          Verb.MAINTAIN,
          Verb.YIELDS,
          Verb.RESUME,
          Verb.DELETERANGE,
          Verb.SAVEPOINT,
          Verb.ROLLBACKTO,
          Verb.PUTIF);

  /** Replaces the verb code of a step that is not a request. The step follows as JSON. */
  private static final int ACTION_CODE = 127;

  /** A step without its strings, and its share of the indexes that verify a proof. */
  private static final int STEP_HEAP_BYTES = 256;

  private static final int RACED_FLAG = 1;
  private static final int SQL_FLAG = 2;
  private static final int CONDITION_FLAG = 4;

  private static final int OK_REPLY = 0;
  private static final int NIL_REPLY = 1;
  private static final int VALUE_REPLY = 2;
  private static final int ROWS_REPLY = 3;
  private static final int STATUS_REPLY = 4;
  private static final int FAILURE_REPLY = 5;

  private StepCodec() {}

  public static byte[] encodeSteps(List<Step> steps) {
    return BinaryWriter.writeFrame(
        KIND, FormatVersion.chooseVersion(steps), writer -> writeSteps(writer, steps));
  }

  /** Decodes {@code bytes}, or throws {@link isofarm.base.InvalidInputException}. */
  public static List<Step> decodeSteps(byte[] bytes) {
    return BinaryReader.readFrame(KIND, bytes, byteCount -> {}, StepCodec::readSteps);
  }

  static void writeSteps(BinaryWriter writer, List<Step> steps) throws IOException {
    writer.writeInteger(steps.size());
    for (Step step : steps) {
      if (!step.isRequest()) {
        writer.writeInteger(ACTION_CODE);
        writer.writeString(Json.MAPPER.writeValueAsString(step));
        continue;
      }
      Request request = step.request();
      String sql = step.sql();
      writer.writeInteger(VERBS.indexOf(request.verb()));
      writer.writeString(request.first());
      writer.writeString(request.second());
      writer.writeInteger(request.form());
      writer.writeInteger(step.session());
      writer.writeInteger(
          (step.raced() ? RACED_FLAG : 0)
              | (sql == null ? 0 : SQL_FLAG)
              | (request.condition().isEmpty() ? 0 : CONDITION_FLAG));
      if (!request.condition().isEmpty()) {
        writer.writeString(request.condition());
      }
      writeReply(writer, step.reply());
      writer.writeInteger(step.delay());
      if (sql != null) {
        writer.writeString(sql);
      }
    }
  }

  private static void writeReply(BinaryWriter writer, Reply reply) throws IOException {
    if (reply.equals(Reply.OK)) {
      writer.writeInteger(OK_REPLY);
    } else if (reply instanceof Reply.Value value) {
      writer.writeInteger(VALUE_REPLY);
      writer.writeString(value.text());
    } else if (reply instanceof Reply.Status status) {
      writer.writeInteger(STATUS_REPLY);
      writer.writeString(status.text());
    } else if (reply instanceof Reply.Failure failure) {
      writer.writeInteger(FAILURE_REPLY);
      writer.writeString(failure.text());
    } else if (reply instanceof Reply.Rows rows) {
      writer.writeInteger(ROWS_REPLY);
      writer.writeInteger(rows.keysAndValues().size());
      for (String text : rows.keysAndValues()) {
        writer.writeString(text);
      }
    } else {
      writer.writeInteger(NIL_REPLY);
    }
  }

  static List<Step> readSteps(BinaryReader reader) throws IOException {
    int stepCount = reader.readCount("step count", MAXIMUM_STEP_COUNT);
    List<Step> steps = new ArrayList<>();
    Map<Request, Request> sharedRequests = new HashMap<>();
    for (int index = 0; index < stepCount; index++) {
      reader.chargeHeap(STEP_HEAP_BYTES);
      int code = reader.readCount("verb code", ACTION_CODE);
      if (code == ACTION_CODE) {
        steps.add(StepParser.parseStep(Json.MAPPER.readTree(reader.readJson())));
        continue;
      } else if (code >= VERBS.size()) {
        throw new IOException("unknown verb code " + code);
      }
      Verb verb = VERBS.get(code);
      Request request =
          new Request(verb, reader.readString(), reader.readString(), reader.readInteger());

      int session = reader.readInteger();
      int flags = reader.readInteger();
      if ((flags & CONDITION_FLAG) != 0) {
        request = addCondition(request, reader.readString());
      }
      if (!verb.isWrite()) {
        request = sharedRequests.computeIfAbsent(request, first -> first);
      }
      Reply reply = readReply(reader);
      int delay = reader.readCount("delay", Integer.MAX_VALUE);
      String sql = (flags & SQL_FLAG) == 0 ? null : reader.readString();
      steps.add(new Step(session, request, reply, delay, (flags & RACED_FLAG) != 0, sql));
    }
    return steps;
  }

  private static Request addCondition(Request request, String condition) throws IOException {
    return switch (request.verb()) {
      case PUTIF -> request.withExpectedValue(condition);
      case SCAN -> request.withScanOptions(ScanOptions.parseText(condition));
      default -> throw new IOException(request.verb() + " has a condition");
    };
  }

  private static Reply readReply(BinaryReader reader) throws IOException {
    return switch (reader.readCount("reply code", FAILURE_REPLY)) {
      case OK_REPLY -> Reply.OK;
      case NIL_REPLY -> Reply.NIL;
      case VALUE_REPLY -> new Reply.Value(reader.readString());
      case STATUS_REPLY -> new Reply.Status(reader.readString());
      case FAILURE_REPLY -> new Reply.Failure(reader.readString());
      default -> readRows(reader);
    };
  }

  private static Reply readRows(BinaryReader reader) throws IOException {
    int count = reader.readCount("scan result length", MAXIMUM_STEP_COUNT);
    List<String> keysAndValues = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      keysAndValues.add(reader.readString());
    }
    return new Reply.Rows(keysAndValues);
  }
}
