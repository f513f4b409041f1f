package isofarm.search.dispatch;

/** Follows the progress of one stage. */
public interface StageObserver {
  StageObserver NONE = new StageObserver() {};

  /** Reports that the parked stage continues with the step at {@code stepIndex}. */
  default void acceptResumption(int stepIndex) {}

  /** Reports that all programs of the stage have finished. */
  default void acceptCompletion() {}
}
