package isofarm.shrinker.cause.phenomenon;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.shrinker.trial.Failures;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides whether a replay shows the phenomenon or the failure under study. */
public interface Oracle {
  Optional<Occurrence> findOccurrence(Replay replay);

  /**
   * Accepts any anomaly for an anomaly, and the same text for an error reply. The text of a crash
   * or a hang depends on the statement that meets it, so it may differ.
   */
  static Oracle forFailure(Failure failure, ConsistencyModel model) {
    Predicate<Failure> isMatch =
        other ->
            failure instanceof TargetFailure.ErrorReply
                ? other.equals(failure)
                : other.getClass() == failure.getClass();
    return replay -> {
      boolean isHit = Failures.listFailures(replay, model).stream().anyMatch(isMatch);
      return isHit
          ? Optional.of(new Occurrence(new Trace(replay.steps()), List.of()))
          : Optional.empty();
    };
  }
}
