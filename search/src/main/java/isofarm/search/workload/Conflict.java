package isofarm.search.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * What runs, in this order, while a thread is suspended.
 *
 * @param runsTasks whether maintenance tasks follow the writes
 * @param sleeps whether time passes, so that the target's timers fire
 */
public record Conflict(Writes writes, boolean runsTasks, boolean sleeps, Observer observer) {
  /** Every combination. */
  public static final List<Conflict> ALL = listConflicts();

  /** The transactions that commit first. */
  public enum Writes {
    NONE,

    /** One or two updates of the suspended transaction's keys. */
    SAME_KEYS,

    /** The same, but they delete registers. */
    DELETES,

    /** An insert beside those keys, which shares only counters, logs and pages with them. */
    OTHER_KEY,

    /** Many inserts with long values, which split pages and fill buffers. */
    VOLUME
  }

  /** The transaction that begins last. It may end after the thread has resumed. */
  public enum Observer {
    /** Only the round's own transactions continue. */
    NONE,
    READER,
    UPDATER
  }

  private static List<Conflict> listConflicts() {
    List<Conflict> conflicts = new ArrayList<>();
    for (Writes writes : Writes.values()) {
      for (Observer observer : Observer.values()) {
        boolean isCostly = writes == Writes.VOLUME;
        if (!isCostly || observer != Observer.UPDATER) {
          conflicts.add(new Conflict(writes, true, false, observer));
          conflicts.add(new Conflict(writes, false, true, observer));
          conflicts.add(new Conflict(writes, false, false, observer));
        }
        // Most races need neither a task nor a timer.
        if (!isCostly && writes != Writes.DELETES) {
          conflicts.add(new Conflict(writes, false, false, observer));
        }
      }
    }
    return List.copyOf(conflicts);
  }
}
