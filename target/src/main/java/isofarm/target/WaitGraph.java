package isofarm.target;

import java.util.BitSet;

/**
 * The lock waits of one moment, between session numbers.
 *
 * @param pairs waiter, holder, waiter, holder, and so on
 */
public record WaitGraph(int[] pairs) {
  /** Stands for a party that is not a session, or that the database does not name. */
  public static final int UNKNOWN_SESSION = 0;

  public int countEdges() {
    return pairs.length / 2;
  }

  public int getWaiter(int edgeIndex) {
    return pairs[2 * edgeIndex];
  }

  public int getHolder(int edgeIndex) {
    return pairs[2 * edgeIndex + 1];
  }

  public boolean isWaiting(int session) {
    for (int edgeIndex = 0; edgeIndex < countEdges(); edgeIndex++) {
      if (getWaiter(edgeIndex) == session) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code session} waits for itself through at least one other session. */
  public boolean isOnCycle(int session) {
    BitSet reached = new BitSet();
    boolean hasGrown = true;
    while (hasGrown && !reached.get(session)) {
      hasGrown = false;
      for (int edgeIndex = 0; edgeIndex < countEdges(); edgeIndex++) {
        int waiter = getWaiter(edgeIndex);
        int holder = getHolder(edgeIndex);
        if ((waiter == session || reached.get(waiter))
            && holder != waiter
            && holder != UNKNOWN_SESSION
            && !reached.get(holder)) {
          reached.set(holder);
          hasGrown = true;
        }
      }
    }
    return reached.get(session);
  }
}
