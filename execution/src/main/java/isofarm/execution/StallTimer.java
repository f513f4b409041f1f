package isofarm.execution;

/** Measures how long every active session has been blocked while the source awaits input. */
final class StallTimer {
  private final Sessions sessions;
  private boolean isRunning;
  private long startNanos;

  StallTimer(Sessions sessions) {
    this.sessions = sessions;
  }

  /** Records a release or a reply, either of which may end a lock wait. */
  void recordProgress() {
    isRunning = false;
  }

  /**
   * Returns whether the stall has exceeded the statement timeout. An idle transaction is no stall,
   * because its client may hold locks for any time.
   */
  boolean hasExpired() {
    int waiterCount = sessions.getOutstanding().size();
    if (waiterCount == 0 || sessions.listActive().size() > waiterCount) {
      return false;
    }
    if (!isRunning) {
      isRunning = true;
      startNanos = sessions.getNanos();
    }
    return sessions.getNanos() - startNanos >= sessions.computeTimeout().toNanos();
  }
}
