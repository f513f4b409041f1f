package isofarm.search.dispatch;

/**
 * The state of a run between two stages.
 *
 * @param stepIndex the index that the next step will have
 * @param blockedCount how many of the earlier steps had to wait for a lock
 * @param idleSessionCount the sessions that no parked stage or background program holds
 * @param remainingOperationCount 0 once the run has reached its length
 */
public record Progress(
    int stepIndex,
    int blockedCount,
    int idleSessionCount,
    int remainingOperationCount,
    boolean hasOpenProgram) {
  /** Returns whether only final reads should follow. */
  public boolean isEnding() {
    return remainingOperationCount == 0;
  }
}
