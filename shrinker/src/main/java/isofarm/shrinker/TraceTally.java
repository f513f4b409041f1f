package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Traces;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Counts how often replays of one schedule gave each trace. */
final class TraceTally {
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
  private int modalCount;
  private long modalHash;

  /** Counts the trace of {@code replay} and returns its hash. */
  long addReplay(Replay replay) {
    long hash = Traces.hashTrace(replay.steps());
    int count = counts.addTo(hash, 1) + 1;
    if (count > modalCount) {
      modalCount = count;
      modalHash = hash;
    }
    return hash;
  }

  /** Returns the count of the most frequent trace. Only those replays are evidence of absence. */
  int getModalCount() {
    return modalCount;
  }

  /**
   * Returns whether the trace occurred at least twice, and more than half as often as any other.
   */
  boolean isRepeated(long hash) {
    return counts.get(hash) >= 2 && 2 * counts.get(hash) > modalCount;
  }

  boolean isModal(long hash) {
    return modalCount > 0 && hash == modalHash;
  }
}
