package isofarm.benchmarks.shrinker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Case;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.StepParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Tests the claims of a case file with {@link PlainReplay}; only the checker is shared. */
public final class CaseAudit {
  private static final Set<String> SINGLE_STEP_COMMANDS =
      Set.of(
          "GET",
          "GETFORUPDATE",
          "PUT",
          "APPEND",
          "DELETE",
          "SCAN",
          "MAINTAIN",
          "DELETERANGE",
          "PUTIF",
          "SAVEPOINT",
          "ROLLBACKTO");
  private static final Set<String> TRANSACTION_BOUNDARIES = Set.of("BEGIN", "MAINTAIN", "YIELDS");
  private static final Map<String, Set<String>> RECOVERIES_BY_FAULT =
      Map.of(
          "kill", Set.of("start"),
          "power-loss", Set.of("start"),
          "pause", Set.of("resume"),
          "stall", Set.of("heal", "reset"),
          "hold-write", Set.of("release-disk"),
          "hold-sync", Set.of("release-disk"),
          "shift-clock", Set.of("restore-clock"));

  private final List<JsonNode> steps = new ArrayList<>();
  private final String signature;
  private final ConsistencyModel model;

  public CaseAudit(Case published) {
    published.counterexample().steps().forEach(step -> steps.add(Json.MAPPER.valueToTree(step)));
    signature = published.counterexample().failure().signature();
    model = published.origin().model();
  }

  public boolean failsOn(List<String> standinCommand) throws IOException {
    return listSignatures(standinCommand, steps).contains(signature);
  }

  /**
   * Returns whether a new replay satisfies both the verifier, with {@code stored}, and the checker,
   * with any anomaly. The checker can name a checkpoint's cycle differently.
   */
  public boolean provesOn(List<String> standinCommand, Anomaly stored) throws IOException {
    // A connection that a kill closed leaves its transaction unfinished, unlike a ROLLBACK.
    return provesAny(standinCommand, stored, List.of(steps))
        || provesAny(standinCommand, stored, listRecordedOutcomes());
  }

  /** As {@link #provesOn}, with one run of the gc task at any index, in place of a timer's. */
  public boolean provesWithTimer(List<String> standinCommand, Anomaly stored) throws IOException {
    ObjectNode task = Json.MAPPER.createObjectNode();
    task.put(
        "session",
        1 + steps.stream().mapToInt(step -> step.path("session").asInt()).max().orElse(0));
    task.putArray("request").add("MAINTAIN").add("gc");
    List<List<JsonNode>> schedules = new ArrayList<>();
    for (int index = steps.size() - 1; index > 0; index--) {
      for (List<JsonNode> schedule : listRecordedOutcomes()) {
        schedule.add(index, task);
        schedules.add(schedule);
      }
    }
    return provesAny(standinCommand, stored, schedules);
  }

  private boolean provesAny(
      List<String> standinCommand, Anomaly stored, List<List<JsonNode>> schedules)
      throws IOException {
    for (List<JsonNode> schedule : schedules) {
      List<Step> history = replaySchedule(standinCommand, schedule);
      if (ProofVerifier.verifyProof(history, model, stored).isEmpty()
          && !Checker.checkSteps(history, model).anomalies().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the schedules that repeat the noise of the recording on a target without noise. A timer
   * abort or a dropped connection becomes a ROLLBACK, and a commit with an unknown outcome is tried
   * with both outcomes.
   */
  private List<List<JsonNode>> listRecordedOutcomes() {
    List<List<JsonNode>> schedules = new ArrayList<>(List.of(new ArrayList<>(steps)));
    for (int index = 0; index < steps.size(); index++) {
      String reply = steps.get(index).path("reply").asText();
      boolean isUnanswered = reply.startsWith("-UNKNOWN") || reply.startsWith("-CLOSED");
      if (isUnanswered || reply.equals("-ABORTED timer expired")) {
        ObjectNode rollback = steps.get(index).deepCopy();
        rollback.putArray("request").add("ROLLBACK");
        for (List<JsonNode> schedule : List.copyOf(schedules)) {
          if (isUnanswered && getCommand(steps.get(index)).equals("COMMIT")) {
            schedules.add(new ArrayList<>(schedule));
          }
          schedule.set(index, rollback);
        }
      }
    }
    return schedules;
  }

  /** Returns whether no removal leaves an anomaly of any type. */
  public boolean isMinimalOn(List<String> standinCommand) throws IOException {
    for (List<JsonNode> removal : listRemovals()) {
      if (!listSignatures(standinCommand, removal).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the schedules that lack one operation, transaction, maintenance step or fault. */
  Set<List<JsonNode>> listRemovals() {
    Set<List<JsonNode>> removals = new LinkedHashSet<>();
    for (int index = 0; index < steps.size(); index++) {
      String command = getCommand(steps.get(index));
      String action = steps.get(index).path("action").asText();
      List<JsonNode> remaining = new ArrayList<>(steps);
      if (command.equals("BEGIN")) {
        removeTransaction(remaining, index);
      } else if (RECOVERIES_BY_FAULT.containsKey(action)) {
        removeFault(remaining, index);
      } else if (SINGLE_STEP_COMMANDS.contains(command)
          || Set.of("sleep", "quiesce", "disconnect", "clear").contains(action)) {
        remaining.remove(index);
      }
      if (remaining.size() < steps.size()) {
        removals.add(remaining);
      }
    }
    return removals;
  }

  private static void removeFault(List<JsonNode> remaining, int faultIndex) {
    JsonNode fault = remaining.remove(faultIndex);
    Set<String> recoveries =
        RECOVERIES_BY_FAULT.getOrDefault(fault.path("action").asText(), Set.of());
    for (int index = faultIndex; index < remaining.size(); index++) {
      JsonNode step = remaining.get(index);
      if (recoveries.contains(step.path("action").asText())
          && Stream.of("node", "from", "to")
              .allMatch(field -> step.path(field).equals(fault.path(field)))) {
        remaining.remove(index);
        return;
      }
    }
  }

  private static void removeTransaction(List<JsonNode> remaining, int beginIndex) {
    JsonNode session = remaining.remove(beginIndex).path("session");
    int index = beginIndex;
    while (index < remaining.size()) {
      if (!remaining.get(index).path("session").equals(session)) {
        index++;
      } else if (TRANSACTION_BOUNDARIES.contains(getCommand(remaining.get(index)))) {
        return;
      } else {
        remaining.remove(index);
      }
    }
  }

  private List<String> listSignatures(List<String> standinCommand, List<JsonNode> schedule)
      throws IOException {
    return Checker.checkSteps(replaySchedule(standinCommand, schedule), model).anomalies().stream()
        .map(Anomaly::signature)
        .toList();
  }

  static List<Step> replaySchedule(List<String> standinCommand, List<JsonNode> schedule)
      throws IOException {
    return parseSteps(PlainReplay.replaySteps(standinCommand, schedule));
  }

  /** Ignores each {@code delay}, because a removal invalidates it. */
  static List<Step> parseSteps(List<? extends JsonNode> steps) {
    return StepParser.resolveDelays(
        steps.stream()
            .map(step -> step.<ObjectNode>deepCopy().<ObjectNode>without("delay"))
            .map(step -> Json.MAPPER.convertValue(step, Step.class))
            .toList());
  }

  private static String getCommand(JsonNode step) {
    return step.path("request").path(0).asText();
  }
}
