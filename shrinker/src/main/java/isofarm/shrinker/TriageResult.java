package isofarm.shrinker;

import isofarm.history.finding.Counterexample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sightings of one run after triage.
 *
 * @param offers one for each distinct shape, most novel first
 * @param skippedCount the sightings that the budget did not cover
 */
public record TriageResult(List<Offer> offers, int skippedCount) {
  /**
   * A sighting to offer to the coordinator.
   *
   * @param prefix the run up to the end of the proof
   * @param shape {@code GROUP_KEY|VARIANT}; the first part predicts the case's group
   * @param reduced the reduced recording, or null if no cut reproduced or the time ran out. It
   *     comes from a reused instance, so it is not a checkpoint.
   * @param sightingCount the triaged sightings of the run that have this shape
   */
  public record Offer(
      Counterexample prefix, String shape, @Nullable Counterexample reduced, int sightingCount) {
    /** Returns the size of {@code reduced}, or 0 if there is none. */
    public int countReducedOperations() {
      return reduced == null ? 0 : reduced.countOperations();
    }
  }
}
