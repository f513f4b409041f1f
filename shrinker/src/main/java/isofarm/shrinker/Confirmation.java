package isofarm.shrinker;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Recording;
import java.util.concurrent.atomic.AtomicInteger;

/** The label that one series of fresh replays gave a schedule. */
public record Confirmation(Label label, ReplayCounts replays) {
  private static final int FINDING_RUNS = 10;
  private static final int FINDING_HITS = 9;

  /** Applies the rule for findings: the signature in 9 of 10 replays on fresh instances. */
  public static Confirmation confirmFinding(Finding finding, Replayer replayer)
      throws InterruptedException {
    Recording recording = Recording.fromCounterexample(finding.counterexample());
    AnomalyMatcher matcher =
        new AnomalyMatcher(finding.origin().model(), recording, Criterion.SIGNATURE);
    AtomicInteger hitCount = new AtomicInteger();
    new TrialRunner(replayer)
        .repeatSchedule(
            recording.schedule(),
            ReplayMode.FRESH,
            FINDING_RUNS,
            replay ->
                matcher
                    .matchReplay(recording.schedule(), replay)
                    .ifPresent(match -> hitCount.incrementAndGet()));
    return new Confirmation(
        chooseLabel(recording.anomaly(), hitCount.get() >= FINDING_HITS),
        new ReplayCounts(FINDING_RUNS, hitCount.get()));
  }

  static Label chooseLabel(Anomaly anomaly, boolean isReproducible) {
    if (!isReproducible) {
      return Label.FLAKY;
    }
    return anomaly.isConfirmable() ? Label.CONFIRMED : Label.WITNESSED;
  }
}
