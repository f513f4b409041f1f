package isofarm.target.sandbox;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether the starts of one target use snapshots. Thread-safe. */
final class SnapshotPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotPolicy.class);

  /** Snapshots end after this many failures, unless more restores have succeeded. */
  private static final int MAX_FAILURE_COUNT = 3;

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
  private long restoreCount;

  /** Called once for each real start that may have a snapshot. */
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

  synchronized boolean allowsRestore() {
    return state == State.VERIFIED;
  }

  synchronized boolean isDisabled() {
    return state == State.DISABLED;
  }

  synchronized void recordRestore() {
    restoreCount++;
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
