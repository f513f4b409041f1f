package isofarm.shrinker;

import isofarm.history.finding.Case;
import isofarm.scheduler.replay.Replayer;
import org.jspecify.annotations.Nullable;

/** Decides whether a new build fixes a case. */
public final class Retest {
  private Retest() {}

  /** Replays {@code storedCase} and its neighbors on {@code newBuild}, then on {@code control}. */
  @SuppressWarnings("DoNotCallSuggester")
  public static RetestResult retestCase(
      Case storedCase, Replayer newBuild, @Nullable Replayer control) throws InterruptedException {
    throw new UnsupportedOperationException("retestCase is not implemented");
  }
}
