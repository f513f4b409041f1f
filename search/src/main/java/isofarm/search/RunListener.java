package isofarm.search;

import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import java.time.Duration;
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

  /** Returns whether an optional wait of {@code duration} would delay no other work. */
  default boolean hasTimeFor(Duration duration) {
    return true;
  }

  /** Returns whether an interrupt ends the run like a time limit, instead of discarding it. */
  default boolean keepsInterruptedRun() {
    return false;
  }
}
