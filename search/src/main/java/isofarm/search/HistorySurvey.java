package isofarm.search;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.run.RunEvidence;
import isofarm.history.step.Step;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the models that a run violates. A check of every model costs too much for a whole run. */
final class HistorySurvey {
  /** A tenth of a typical run. */
  private static final int SURVEYED_STEP_COUNT = 20_000;

  private HistorySurvey() {}

  /**
   * Returns the models that {@code failure} may violate. The checker attributes a lost update or a
   * read skew to one model, without deciding the others between it and read committed.
   */
  static List<ConsistencyModel> listViolatedModels(Failure failure) {
    if (!(failure instanceof Anomaly anomaly)) {
      return List.of();
    }
    ConsistencyModel weakest = anomaly.weakestViolatedModel();
    boolean isUndecided =
        weakest == ConsistencyModel.SNAPSHOT_ISOLATION
            || (weakest == ConsistencyModel.REPEATABLE_READ
                && !anomaly.adyaClass().startsWith("G2"));
    return Stream.of(ConsistencyModel.values())
        .filter(
            model ->
                isUndecided ? model != ConsistencyModel.READ_COMMITTED : model.implies(weakest))
        .toList();
  }

  /** {@code sightedModels} are those that the run's sightings may violate. */
  static RunEvidence surveySteps(List<Step> steps, Set<ConsistencyModel> sightedModels) {
    List<Step> prefix = steps.subList(0, Math.min(steps.size(), SURVEYED_STEP_COUNT));
    Set<ConsistencyModel> candidates = EnumSet.allOf(ConsistencyModel.class);
    candidates.removeAll(sightedModels);
    Set<ConsistencyModel> violatedModels = EnumSet.allOf(ConsistencyModel.class);
    violatedModels.removeAll(Checker.findSatisfiedModels(prefix, candidates));

    return new RunEvidence(Map.of(), List.copyOf(violatedModels), Map.of());
  }
}
