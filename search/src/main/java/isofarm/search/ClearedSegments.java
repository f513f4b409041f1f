package isofarm.search;

import isofarm.checker.Checker;
import isofarm.checker.exact.ExactCheck;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the steps between two clearings of the store by themselves. In the whole history, the
 * later deletes could explain each of their nil reads.
 */
final class ClearedSegments {
  private final ConsistencyModel model;

  /** The keys with writes before the next segment, which therefore proves nothing about them. */
  private final Set<String> earlierKeys = new HashSet<>();

  private int startIndex;

  ClearedSegments(ConsistencyModel model) {
    this.model = model;
  }

  /**
   * Returns the anomalies of the new segments that end at {@code clearingSteps}. Each maps to the
   * length of a prefix of {@code steps} that proves it.
   */
  Map<Anomaly, Integer> checkSegments(List<Step> steps, List<Integer> clearingSteps) {
    Map<Anomaly, Integer> anomalies = new LinkedHashMap<>();
    for (int clearingStep : clearingSteps) {
      int endIndex = Math.min(clearingStep, steps.size());
      for (Anomaly anomaly :
          Checker.checkSteps(steps.subList(startIndex, endIndex), model).anomalies()) {
        if (anomaly.proof().listEvidence().stream()
                .map(Observation::key)
                .noneMatch(earlierKeys::contains)
            // The other anomalies need no nil read, or need the faults of the whole history.
            && (!anomaly.proof().cycle().isEmpty() || anomaly.anomaly().equals(ExactCheck.NAME))) {
          anomalies.put(shiftAnomaly(anomaly, startIndex), endIndex);
        }
      }
      for (Step step : steps.subList(startIndex, endIndex)) {
        if (step.isOperation() && step.request().verb().isWrite()) {
          earlierKeys.add(step.request().first());
        }
      }
      startIndex = endIndex;
    }
    return anomalies;
  }

  /** Returns the keys that were written before the last {@link Action.Clear}, which erased them. */
  static List<String> listResetKeys(List<Step> steps) {
    int clearIndex = steps.size() - 1;
    while (clearIndex > 0 && !(steps.get(clearIndex).action() instanceof Action.Clear)) {
      clearIndex--;
    }
    return steps.subList(0, Math.max(0, clearIndex)).stream()
        .filter(step -> step.isOperation() && step.request().verb().isWrite())
        .map(step -> step.request().first())
        .toList();
  }

  private static Anomaly shiftAnomaly(Anomaly anomaly, int offset) {
    Proof proof =
        anomaly
            .proof()
            .mapReferences(
                id -> id + offset,
                each ->
                    new Observation(
                        each.transaction() + offset,
                        each.operation(),
                        each.verb(),
                        each.key(),
                        each.value()));
    return new Anomaly(
        anomaly.anomaly(),
        anomaly.adyaClass(),
        anomaly.signature(),
        anomaly.weakestViolatedModel(),
        proof);
  }
}
