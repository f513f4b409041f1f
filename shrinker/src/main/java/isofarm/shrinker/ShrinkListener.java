package isofarm.shrinker;

import isofarm.history.finding.Counterexample;

/** Receives the intermediate results of a shrink, on the shrinking thread. */
public interface ShrinkListener {
  ShrinkListener NONE = new ShrinkListener() {};

  /**
   * Receives a recording from a fresh instance that is smaller than every earlier checkpoint of
   * this shrink.
   */
  default void acceptCheckpoint(Counterexample checkpoint) {}

  /** Is called after every replay, so it must be cheap. */
  default void acceptProgress(ShrinkProgress progress) {}
}
