package isofarm.history.step;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The JSON form of a step that is not a request: {@code action} and integer fields. */
final class ActionJson {
  private final String name;
  private final Map<String, Integer> fields;

  private ActionJson(String name, Map<String, Integer> fields) {
    this.name = name;
    this.fields = new TreeMap<>(fields);
  }

  static void writeFields(JsonGenerator generator, Step step) throws IOException {
    Action action = step.action();
    if (action instanceof Action.AwaitLeader) {
      // A client that ignores roles can execute this step as a wait for the node.
      generator.writeStringField("action", "await-recovery");
      generator.writeBooleanField("leader", true);
    } else {
      generator.writeStringField("action", action.getName());
    }
    if (action.hasSession()) {
      generator.writeNumberField("session", step.session());
    }
    for (Map.Entry<String, JsonNode> field : Json.MAPPER.valueToTree(action).properties()) {
      int value = field.getValue().intValue();
      if (value != 0 || !field.getKey().equals("after_message_count")) {
        generator.writeNumberField(field.getKey(), value);
      }
    }
  }

  /**
   * Throws {@link InvalidInputException} unless {@code fields} are exactly those of {@code name}.
   */
  static Step parseStep(String name, Map<String, Integer> fields) {
    ActionJson source = new ActionJson(name, fields);
    Action action = source.parseAction();
    int session = action.hasSession() ? source.takeField("session") : 0;
    if (!source.fields.isEmpty()) {
      throw new InvalidInputException(
          "action '" + name + "' does not take " + source.fields.keySet());
    }
    return new Step(session, action, Reply.OK, 0);
  }

  private Action parseAction() {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "connect" -> new Action.Connect(takeField("node"));
      case "disconnect" -> new Action.Disconnect();
      case "sleep" -> new Action.Sleep(takeField("millis"));
      case "quiesce" -> new Action.Quiesce(takeField("millis"));
      case "clear" -> new Action.Clear();
      case "batch" -> new Action.Batch();
      case "seed" -> new Action.Seed(takeField("seed"));
      case "await-replies" -> new Action.AwaitReplies();
      case "probe-leader" -> new Action.ProbeLeader(takeField("timeout_millis"));
      case "repeat" ->
          new Action.Repeat(takeField("count"), takeField("cores"), takeField("suspended_percent"));
      case "await-recovery" ->
          Objects.equals(fields.remove("leader"), 1)
              ? new Action.AwaitLeader(takeField("node"), takeField("timeout_millis"))
              : new Action.AwaitRecovery(takeField("node"), takeField("timeout_millis"));
      case "rotate" -> new Action.Rotate(takeField("count"), takeField("node_count"));
      case "kill" -> new Action.Kill(takeField("node"));
      case "power-loss" -> new Action.Kill(takeField("node"), /* losesPower= */ true);
      case "start" -> new Action.Start(takeField("node"));
      case "pause" -> new Action.Pause(takeField("node"));
      case "resume" -> new Action.Resume(takeField("node"));
      case "hold-write" ->
          new Action.HoldWrite(
              takeField("node"), takeField("after_call_count"), takeField("call_count"));
      case "hold-sync" ->
          new Action.HoldSync(
              takeField("node"), takeField("after_call_count"), takeField("call_count"));
      case "release-disk" -> new Action.ReleaseDisk(takeField("node"));
      case "shift-clock" -> new Action.ShiftClock(takeField("node"), takeField("offset_millis"));
      case "restore-clock" -> new Action.RestoreClock(takeField("node"));
      case "stall" ->
          new Action.Stall(
              takeField("from"),
              takeField("to"),
              Objects.requireNonNullElse(fields.remove("after_message_count"), 0));
      case "heal" -> new Action.Heal(takeField("from"), takeField("to"));
      case "reset" -> new Action.Reset(takeField("from"), takeField("to"));
      default -> throw new InvalidInputException("unknown action '" + name + "'");
    };
  }

  private int takeField(String fieldName) {
    Integer value = fields.remove(fieldName);
    if (value == null) {
      throw new InvalidInputException("action '" + name + "' has no field '" + fieldName + "'");
    }
    return value;
  }
}
