package isofarm.target.sandbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether the starts of one target use snapshots. Thread-safe. */
final class SnapshotPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotPolicy.class);

  /** Snapshots end after this many failures, unless more restores have succeeded. */
  private static final int MAX_FAILURE_COUNT = 3;

  private static final int MAX_REPLAY_COUNT = 2000;

  /** Each such probe can teach the later ones a yield point. */
  private static final int MAX_UNDECIDED_COUNT = 10;

  private enum State {
    /** A target that starts only once would not gain from a snapshot. */
    UNUSED,
    UNVERIFIED,
    VERIFYING,
    VERIFIED,
    DISABLED
  }

  private State state = State.UNUSED;
  private int failureCount;
  private int rejectionCount;
  private int undecidedCount;
  private long restoreCount;

  /** By the key of a replay, the least recently used first. */
  private final Map<Long, ReplayTraces> tracesByReplay = new LinkedHashMap<>(16, 0.75f, true);

  private record ReplayTraces(List<String> realHashes, Set<String> restoredHashes) {}

  /** Called once for each real start. */
  synchronized boolean needsSnapshot() {
    boolean isFirst = state == State.UNUSED;
    state = isFirst ? State.UNVERIFIED : state;
    return !isFirst && state != State.DISABLED;
  }

  /**
   * Returns whether the caller must verify its snapshot, and then call {@link #finishVerification}.
   */
  synchronized boolean beginVerification() {
    boolean isNeeded = state == State.UNVERIFIED;
    state = isNeeded ? State.VERIFYING : state;
    return isNeeded;
  }

  /** Unless {@code isVerified}, the next snapshot is verified. */
  synchronized void finishVerification(boolean isVerified) {
    if (state == State.VERIFYING) {
      state = isVerified ? State.VERIFIED : State.UNVERIFIED;
    }
  }

  /** Called if a thread spun so early in a verification that no trace could be compared. */
  synchronized void recordUndecidedProbe() {
    if (++undecidedCount == MAX_UNDECIDED_COUNT) {
      disableSnapshots(
          "a thread spun in each attempt to compare a restored instance with the saved one");
    }
  }

  /**
   * Called for a failure that a real start does not show. The first may have had an inexact
   * recording.
   */
  synchronized void recordRejection() {
    if (++rejectionCount > 1) {
      disableSnapshots("the target failed on a snapshot, but not on a real start");
    }
  }

  synchronized boolean allowsRestore() {
    return state == State.VERIFIED;
  }

  synchronized boolean isDisabled() {
    return state == State.DISABLED;
  }

  synchronized void recordRestore() {
    restoreCount++;
  }

  /**
   * Ends the use of snapshots if two real starts of one replay agree, and a restored instance does
   * not.
   */
  synchronized void compareTrace(long replayKey, boolean isRestored, String traceHash) {
    ReplayTraces traces =
        tracesByReplay.computeIfAbsent(
            replayKey, unused -> new ReplayTraces(new ArrayList<>(), new HashSet<>()));
    if (tracesByReplay.size() > MAX_REPLAY_COUNT) {
      tracesByReplay.remove(tracesByReplay.keySet().iterator().next());
    }
    List<String> realHashes = traces.realHashes();
    if (isRestored && traces.restoredHashes().size() < 2) {
      traces.restoredHashes().add(traceHash);
    } else if (!isRestored && realHashes.size() < 2) {
      realHashes.add(traceHash);
    }
    if (realHashes.size() == 2
        && realHashes.get(0).equals(realHashes.get(1))
        && !realHashes.containsAll(traces.restoredHashes())) {
      disableSnapshots("a replay had another trace on a restored instance than on real starts");
    }
  }

  synchronized void recordFailure(RuntimeException failure) {
    LOGGER.debug("a snapshot failed", failure);
    if (++failureCount >= MAX_FAILURE_COUNT && failureCount > restoreCount) {
      disableSnapshots(String.valueOf(failure.getMessage()));
    }
  }

  synchronized void disableSnapshots(String reason) {
    if (state != State.DISABLED) {
      state = State.DISABLED;
      LOGGER.warn(
          "each sandboxed run starts the target again, because snapshots do not work here: {}",
          reason);
    }
  }
}
