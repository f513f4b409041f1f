package isofarm.sandbox.preempt;

/**
 * One arrival of a thread at a location.
 *
 * @param location an instruction and its call stack, as text without spaces. It is equal in all
 *     runs and nodes of one build, and does not occur in another build
 * @param hitCount the number of arrivals of the node's threads at {@code location} since the
 *     preemption was armed, including this one
 * @param threadId identifies the thread, or in Go the goroutine, within this run
 * @param isClientThread whether that thread has exchanged data with a client
 * @param lockCount how many locks the thread is known to hold
 * @param address the operand of a native instruction, in the thread's process; otherwise 0
 */
public record Hit(
    int node,
    String location,
    SiteKind kind,
    int hitCount,
    long threadId,
    boolean isClientThread,
    int lockCount,
    Contention contention,
    long address) {
  public Hit(
      int node,
      String location,
      SiteKind kind,
      int hitCount,
      long threadId,
      boolean isClientThread,
      int lockCount) {
    this(
        node, location, kind, hitCount, threadId, isClientThread, lockCount, Contention.UNKNOWN, 0);
  }

  /** See {@link Contention#NONE}. */
  public boolean isUncontended() {
    return contention == Contention.NONE;
  }

  /** See {@link Contention#RACING_AFTER_READ}. */
  public boolean isRacingAfterRead() {
    return contention == Contention.RACING_AFTER_READ;
  }
}
