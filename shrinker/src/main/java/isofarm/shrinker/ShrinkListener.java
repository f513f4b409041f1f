package isofarm.shrinker;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;

/** Receives the intermediate results of a shrink, on the shrinking thread. */
public interface ShrinkListener {
  ShrinkListener NONE = new ShrinkListener() {};

  /**
   * Receives a recording from a fresh instance that is smaller by {@link CounterexampleOrder} than
   * every earlier checkpoint of this shrink.
   */
  default void acceptCheckpoint(Counterexample checkpoint) {}

  /** Receives a schedule that passed the replay series of a case but may not be 1-minimal. */
  default void acceptConfirmed(Counterexample counterexample, ReplayCounts replays) {}

  /** Is called after every replay, so it must be cheap. */
  default void acceptProgress(ShrinkProgress progress) {}
}
