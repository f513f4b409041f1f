package isofarm.search;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.RunEvidence;
import isofarm.history.step.Step;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the models that a run violates. A check of every model costs too much for a whole run. */
final class HistorySurvey {
  /** A tenth of a typical run. */
  private static final int SURVEYED_STEP_COUNT = 20_000;

  private HistorySurvey() {}

  /** {@code anomalies} are those of all {@code steps}, under the campaign's model. */
  static RunEvidence surveySteps(List<Step> steps, List<Anomaly> anomalies) {
    List<Step> prefix = steps.subList(0, Math.min(steps.size(), SURVEYED_STEP_COUNT));
    Set<ConsistencyModel> candidates = EnumSet.allOf(ConsistencyModel.class);
    anomalies.forEach(
        anomaly -> candidates.removeIf(model -> model.implies(anomaly.weakestViolatedModel())));
    Set<ConsistencyModel> violatedModels = EnumSet.allOf(ConsistencyModel.class);
    violatedModels.removeAll(Checker.findSatisfiedModels(prefix, candidates));

    return new RunEvidence(Map.of(), List.copyOf(violatedModels), Map.of());
  }
}
