package isofarm.search;

import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import java.util.List;

/** Observes a run on the thread that executes it. The run is paused during each call. */
public interface RunListener {
  /** Ignores every event. */
  RunListener NONE = new RunListener() {};

  /**
   * Receives the failures that no earlier call of this run reported.
   *
   * @param steps an immutable copy of the run so far
   */
  default void acceptSightings(List<Step> steps, List<Sighting> sightings) {}

  /**
   * Receives the run's counts so far, several times a second.
   *
   * @return false to end the run; the steps so far are still checked
   */
  default boolean acceptProgress(RunStatistics statistics) {
    return true;
  }

  /** Returns whether the run's slot is needed, so that optional waits should not start. */
  default boolean isOverdue() {
    return false;
  }

  /** Returns whether an interrupt ends the run like a time limit, instead of discarding it. */
  default boolean keepsInterruptedRun() {
    return false;
  }
}
