package isofarm.shrinker;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.scheduler.replay.Replayer;
import org.jspecify.annotations.Nullable;

/** Turns a finding into a labeled, 1-minimal case. */
public final class Shrinker {
  private Shrinker() {}

  /** Shrinks {@code finding}, resuming from {@code checkpoint} if that still reproduces. */
  @SuppressWarnings("DoNotCallSuggester")
  public static ShrinkResult shrinkFinding(
      Finding finding,
      @Nullable Counterexample checkpoint,
      Replayer replayer,
      ShrinkListener listener)
      throws InterruptedException {
    throw new UnsupportedOperationException("shrinkFinding is not implemented");
  }
}
