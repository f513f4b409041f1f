package isofarm.shrinker;

import isofarm.history.finding.Counterexample;

/** Receives the intermediate results of a shrink, on the shrinking thread. */
public interface ShrinkListener {
  ShrinkListener NONE =
      new ShrinkListener() {
        @Override
        public boolean storesCheckpoints() {
          return false;
        }
      };

  /** If this is false, a first reduction spends no fresh replay on {@link #acceptCheckpoint}. */
  default boolean storesCheckpoints() {
    return true;
  }

  /**
   * Receives a recording from a fresh instance that is smaller than every earlier checkpoint of
   * this shrink. Its schedule has failed at least twice.
   */
  default void acceptCheckpoint(Counterexample checkpoint) {}

  /**
   * Receives the failing slice of a reduction, and then each smaller recording. It may rest on one
   * replay on a reused instance, so it serves only as the start of a later {@link
   * Shrinker#reduceFinding}.
   */
  default void acceptReduction(Counterexample reduction) {}

  /**
   * Receives the finding's finished reduction, before a publication whose checkpoints can show
   * another bug.
   */
  default void acceptReducedFinding(Counterexample reduced) {}

  /** Is called after every replay, so it must be cheap. */
  default void acceptProgress(ShrinkProgress progress) {}
}
