package isofarm.worker.triage;

import java.util.HashMap;
import java.util.Map;

/**
 * Estimates the time of a sighting's next stage from the earlier sightings of its kind. A failure
 * that ends its instance, or that has no narrow slice, takes 10 to 100 times as long as others.
 */
final class AttemptCosts {
  /** The first attempts include the warm-up and the probes of a build, so they lose weight. */
  private static final int SMOOTHING_DIVISOR = 4;

  private record Kind(
      String fingerprintKey, boolean isScreening, boolean hasSlice, boolean isSandboxed) {}

  private final Map<Kind, Long> meanNanosByKind = new HashMap<>();

  /** Returns 0 for a kind without an attempt. */
  long estimateNanos(QueuedSighting queued, boolean hasSlice) {
    return meanNanosByKind.getOrDefault(getKind(queued, hasSlice), 0L);
  }

  /**
   * Adds an attempt at the stage of {@code queued} to the exponential moving average.
   *
   * @param hadSlice the value of {@link QueuedSighting#hasSlice} at the start of the attempt
   */
  void addAttempt(QueuedSighting queued, boolean hadSlice, long nanos) {
    Kind kind = getKind(queued, hadSlice);
    long meanNanos = meanNanosByKind.getOrDefault(kind, 0L);
    meanNanosByKind.put(kind, meanNanos + (nanos - meanNanos) / SMOOTHING_DIVISOR);
  }

  private static Kind getKind(QueuedSighting queued, boolean hasSlice) {
    return new Kind(
        queued.sighting.fingerprint().key(),
        queued.stage.isScreening(),
        hasSlice,
        queued.run.origin().target().usesSandbox());
  }
}
