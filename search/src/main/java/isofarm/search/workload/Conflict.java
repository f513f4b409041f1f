package isofarm.search.workload;

import java.util.ArrayList;
import java.util.List;

/** What runs, in this order, while a thread is suspended. */
public record Conflict(Writes writes, Stimulus stimulus, Observer observer) {
  /** Every combination. Most races need no stimulus, so those without one occur twice. */
  public static final List<Conflict> ALL = listConflicts();

  /** The transactions that commit first. */
  public enum Writes {
    NONE,

    /** One or two updates of the suspended transaction's keys. */
    SAME_KEYS,

    /** The same, but the last one deletes registers. */
    DELETES,

    /** Inserts beside those keys, which share only ranges, counters, logs and pages with them. */
    OTHER_KEYS
  }

  /** What starts the target's background work. */
  public enum Stimulus {
    NONE,

    /** Maintenance tasks or, if the target has none, both of the others. */
    TASKS,

    /** Commits of long values, which fill its buffers. */
    VOLUME,

    /** A sleep, in which its timers fire. */
    TIME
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
        conflicts.add(new Conflict(writes, Stimulus.NONE, observer));
        for (Stimulus stimulus : Stimulus.values()) {
          if (stimulus == Stimulus.NONE || observer != Observer.UPDATER) {
            conflicts.add(new Conflict(writes, stimulus, observer));
          }
        }
      }
    }
    return List.copyOf(conflicts);
  }
}
