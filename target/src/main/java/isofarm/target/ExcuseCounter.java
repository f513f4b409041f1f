package isofarm.target;

import isofarm.history.run.Excuse;
import java.util.EnumMap;
import java.util.Map;

/** Counts excuses until the statistics of a run take them. Thread-safe. */
public final class ExcuseCounter {
  private final Map<Excuse, Long> counts = new EnumMap<>(Excuse.class);

  /** By the hash of a signature, which bounds their number. */
  private final long[] delayedErrorCounts = new long[256];

  /**
   * Returns how many runs have had an error with {@code signature} after a delay, with this one.
   */
  public synchronized long countDelayedError(String signature) {
    return ++delayedErrorCounts[Math.floorMod(signature.hashCode(), delayedErrorCounts.length)];
  }

  public synchronized void countExcuse(Excuse excuse) {
    counts.merge(excuse, 1L, Long::sum);
  }

  public synchronized void addCounts(Map<Excuse, Long> added) {
    added.forEach((excuse, count) -> counts.merge(excuse, count, Long::sum));
  }

  /** Returns the counts since the previous call. */
  public synchronized Map<Excuse, Long> takeCounts() {
    Map<Excuse, Long> taken = new EnumMap<>(counts);
    counts.clear();
    return taken;
  }
}
