package isofarm.replication.gate;

import java.util.Comparator;

/** The last entry of a log, ordered by Raft's up-to-date rule (Raft paper, section 5.4.1). */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position of an empty log. Real entries have a term of at least 1. */
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
