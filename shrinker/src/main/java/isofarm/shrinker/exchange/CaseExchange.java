package isofarm.shrinker.exchange;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Suspension;
import isofarm.shrinker.exchange.ExchangeResult.Outcome;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.util.List;

/** Decides whether two cases show one bug, because their suspensions can be exchanged. */
public final class CaseExchange {
  private CaseExchange() {}

  /** Runs the experiment on {@code build}. Either case may have been recorded on another build. */
  public static ExchangeResult compareCases(Case first, Case second, Replayer build)
      throws InterruptedException {
    if (listSuspensions(first).size() != 1 || listSuspensions(second).size() != 1) {
      return new ExchangeResult(Outcome.UNDECIDED, "a case does not have exactly one suspension");
    } else if (!failsAtLocationOf(first, first, build)
        || !failsAtLocationOf(second, second, build)) {
      return new ExchangeResult(Outcome.UNDECIDED, "a case does not fail on this build");
    }
    return failsAtLocationOf(first, second, build) && failsAtLocationOf(second, first, build)
        ? new ExchangeResult(Outcome.SAME_BUG, "each case fails at the other's location")
        : new ExchangeResult(Outcome.DIFFERENT, "a case passes at the other's location");
  }

  private static boolean failsAtLocationOf(Case stored, Case other, Replayer build)
      throws InterruptedException {
    Recording recording = Recording.fromCounterexample(stored.counterexample());
    Suspension own = Suspension.listSuspensions(recording.schedule().getSteps()).get(0);
    Preempt point = listSuspensions(other).get(0).preempt();
    Preempt moved =
        new Preempt(
            own.preempt().id(),
            point.location(),
            point.hitCount(),
            point.background(),
            point.stack());
    Schedule schedule =
        recording
            .schedule()
            .withSteps(
                PreemptionSteps.replacePreemption(
                    recording.schedule().getSteps(), own.index(), moved));
    return new FailureMatcher(stored.origin().model(), recording, Criterion.OWN_PROOF)
        .matchReplay(schedule, new ReplayEvaluator(build).runReplay(schedule, ReplayMode.FRESH))
        .isPresent();
  }

  private static List<Suspension> listSuspensions(Case stored) {
    return Suspension.listSuspensions(stored.counterexample().steps());
  }
}
