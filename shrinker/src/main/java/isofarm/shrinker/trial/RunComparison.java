package isofarm.shrinker.trial;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.ProofMapping;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import java.util.List;

/**
 * One replay of a run's history on another build, which tells for all failures of that run whether
 * they recur there. A failure that does not recur may only be intermittent.
 */
public final class RunComparison {
  private final ConsistencyModel model;
  private final Schedule history;
  private final Schedule replayed;
  private final List<TargetFailure> targetFailures;
  private final ProofVerifier verifier;

  private RunComparison(
      ConsistencyModel model,
      Schedule history,
      Schedule replayed,
      List<TargetFailure> targetFailures) {
    this.model = model;
    this.history = history;
    this.replayed = replayed;
    this.targetFailures = targetFailures;
    verifier = ProofVerifier.forSteps(replayed.getSteps());
  }

  /** Replays {@code steps}, without their sleeps unless they have a fault. */
  public static RunComparison replayHistory(
      List<Step> steps, ConsistencyModel model, Replayer otherBuild) throws InterruptedException {
    Schedule history = Schedule.fromSteps(steps);
    Schedule schedule = history.hasFault() ? history : Rewrites.removeSleeps(history);
    Replay replay =
        new ReplayEvaluator(otherBuild)
            .runReplay(schedule, history.hasFault() ? ReplayMode.FRESH : ReplayMode.ACCELERATED);
    return new RunComparison(model, history, schedule.mapReplay(replay), replay.failures());
  }

  /** Takes a {@code replay} of {@code history} that the caller has run. */
  public static RunComparison compareReplay(
      Schedule history, ConsistencyModel model, Replay replay) {
    return new RunComparison(model, history, history.mapReplay(replay), replay.failures());
  }

  /**
   * Returns whether the replay has the proof of an anomaly, or the signature of another failure.
   */
  public boolean showsFailure(Failure failure) {
    return failure instanceof Anomaly anomaly
        ? ProofMapping.mapProof(history, anomaly, replayed)
            .filter(mapped -> verifier.verifyProof(model, mapped).isEmpty())
            .isPresent()
        : targetFailures.stream().anyMatch(each -> each.signature().equals(failure.signature()));
  }
}
