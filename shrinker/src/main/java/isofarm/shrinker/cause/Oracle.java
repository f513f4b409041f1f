package isofarm.shrinker.cause;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import java.util.List;
import java.util.Optional;

/** Decides whether a replay shows the phenomenon or the failure under study. */
interface Oracle {
  Optional<Occurrence> findOccurrence(Replay replay);

  /** Accepts any anomaly for an anomaly, and the same signature for another failure. */
  static Oracle forFailure(Failure failure, ConsistencyModel model) {
    return replay -> {
      boolean isHit =
          failure instanceof TargetFailure targetFailure
              ? replay.failures().contains(targetFailure)
              : !Checker.checkSteps(replay.steps(), model).anomalies().isEmpty();
      return isHit
          ? Optional.of(new Occurrence(new Trace(replay.steps()), List.of()))
          : Optional.empty();
    };
  }
}
