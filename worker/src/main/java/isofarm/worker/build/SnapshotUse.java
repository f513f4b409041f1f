package isofarm.worker.build;

import isofarm.history.run.RaceMode;
import java.util.EnumMap;
import java.util.Map;

/**
 * Decides which sandboxed runs of one build may restore a snapshot. A sighting on a snapshot costs
 * a real start and a replay of its run, so snapshots pay only while sightings are rare
 * (journal/bug-snapshot-kernel-state.md). Thread-safe.
 */
public final class SnapshotUse {
  private static final int MIN_PASSING_RUN_COUNT = 3;

  /** The runs that have ended since the latest sighting, or since the first run. */
  private final Map<RaceMode, Integer> passingCountsByMode = new EnumMap<>(RaceMode.class);

  public synchronized boolean allowsSnapshot(RaceMode races) {
    return passingCountsByMode.getOrDefault(races, 0) >= MIN_PASSING_RUN_COUNT;
  }

  public synchronized void recordRun(RaceMode races, boolean hasSighting) {
    passingCountsByMode.put(
        races,
        hasSighting
            ? 0
            : Math.min(MIN_PASSING_RUN_COUNT, passingCountsByMode.getOrDefault(races, 0) + 1));
  }
}
