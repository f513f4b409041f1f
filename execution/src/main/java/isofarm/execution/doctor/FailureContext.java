package isofarm.execution.doctor;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Driver;
import isofarm.target.TargetFailureException;
import isofarm.target.WaitGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Describes the state in which a target failed. */
final class FailureContext {
  private FailureContext() {}

  /** Returns the steps of each session's latest transaction, in release order. */
  static String describeSchedule(List<Step> steps) {
    Map<Integer, Integer> beginIndexesBySession = new HashMap<>();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).hasVerb(Verb.BEGIN)) {
        beginIndexesBySession.put(steps.get(index).session(), index);
      }
    }
    StringBuilder text = new StringBuilder("The latest transaction of each session:");
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (index >= beginIndexesBySession.getOrDefault(step.session(), 0)) {
        text.append(
            "\n  session %d  %-24s %s"
                .formatted(
                    step.session(),
                    String.join(" ", step.request().listWords()),
                    step.reply().equals(Reply.CLOSED)
                        ? "no reply"
                        : ScriptClient.describeReply(step.reply())));
      }
    }
    return text.toString();
  }

  static String describeWaits(Driver driver) throws InterruptedException {
    if (!driver.getInfo().features().contains(Feature.WAITS)) {
      return "The target has no WAITS.";
    }
    try {
      WaitGraph graph = driver.probeWaits();
      StringJoiner waits = new StringJoiner(", ").setEmptyValue("no waiter");
      for (int index = 0; index < graph.countEdges(); index++) {
        int holder = graph.getHolder(index);
        waits.add(
            "session %d waits for %s"
                .formatted(
                    graph.getWaiter(index),
                    holder == WaitGraph.UNKNOWN_SESSION ? "an unknown holder" : holder));
      }
      return "WAITS: " + waits;
    } catch (TargetFailureException e) {
      return "WAITS failed: " + e.getMessage();
    }
  }
}
