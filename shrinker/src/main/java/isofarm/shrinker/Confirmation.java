package isofarm.shrinker;

import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.scheduler.replay.Replayer;

/** The label that one series of fresh replays gave a schedule. */
public record Confirmation(Label label, ReplayCounts replays) {
  /** Applies the rule for findings: 9 of 10. */
  @SuppressWarnings("DoNotCallSuggester")
  public static Confirmation confirmFinding(Finding finding, Replayer replayer)
      throws InterruptedException {
    throw new UnsupportedOperationException("confirmFinding is not implemented");
  }
}
