package isofarm.shrinker.trial;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import org.jspecify.annotations.Nullable;

/** Counts the fresh replays of a shrink, and those that show its finding's kind of failure. */
public final class ReproductionCounter {
  private final ConsistencyModel model;
  private @Nullable Oracle oracle;
  private int runCount;
  private int hitCount;

  public ReproductionCounter(ConsistencyModel model) {
    this.model = model;
  }

  /** Judges the later replays by the failure of {@code finding}. Earlier counts are kept. */
  public void setFinding(Counterexample finding) {
    oracle = new FailureMatcher(model, Recording.fromCounterexample(finding), Criterion.SAME_KIND);
  }

  /** Does nothing before the first {@link #setFinding}. */
  public void addReplay(Schedule schedule, Replay replay) {
    if (oracle != null) {
      runCount++;
      hitCount += oracle.matchReplay(schedule, replay).isPresent() ? 1 : 0;
    }
  }

  public ReplayCounts getCounts() {
    return new ReplayCounts(runCount, hitCount);
  }
}
