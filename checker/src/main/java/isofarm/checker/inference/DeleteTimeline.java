package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Decides from real-time order that no delete of one key explains a nil read. */
public final class DeleteTimeline {
  private final History history;

  /** By end position, of the committed values up to it, the write whose transaction began last. */
  private final NavigableMap<Integer, Integer> latestWrites = new TreeMap<>();

  /** By start position, the latest position at which a delete up to it may have committed. */
  private final NavigableMap<Integer, Integer> latestDeleteEnds = new TreeMap<>();

  /** The committed values, by the start position of their transactions. */
  private final NavigableMap<Integer, Integer> writesByStart = new TreeMap<>();

  /** Creates the timeline of {@code writes}, each of which may be a committed state of the key. */
  public DeleteTimeline(History history, IntList writes) {
    this.history = history;
    for (int write : writes) {
      int writer = history.getTransaction(write);
      if (history.getValue(write) == NONE) {
        latestDeleteEnds.merge(
            history.getStartPosition(writer),
            history.isCommitted(writer) ? history.getEndPosition(writer) : Integer.MAX_VALUE,
            Math::max);
      } else if (history.isCommitted(writer)) {
        latestWrites.merge(history.getEndPosition(writer), write, this::selectLaterWrite);
        writesByStart.put(history.getStartPosition(writer), write);
      }
    }
    accumulateValues(latestWrites, this::selectLaterWrite);
    accumulateValues(latestDeleteEnds, Math::max);
  }

  private static void accumulateValues(
      NavigableMap<Integer, Integer> values, BinaryOperator<Integer> operator) {
    Integer accumulated = null;
    for (Map.Entry<Integer, Integer> entry : values.entrySet()) {
      accumulated =
          accumulated == null ? entry.getValue() : operator.apply(accumulated, entry.getValue());
      entry.setValue(accumulated);
    }
  }

  private int selectLaterWrite(int first, int second) {
    return getStart(first) < getStart(second) ? second : first;
  }

  private int getStart(int access) {
    return history.getStartPosition(history.getTransaction(access));
  }

  /**
   * Returns a write of a value that precedes {@code nilRead}, such that each delete precedes that
   * write or follows the read. Returns {@code NONE} if there is none.
   */
  int findMissedWrite(int nilRead) {
    Map.Entry<Integer, Integer> write = latestWrites.lowerEntry(getStart(nilRead));
    return write != null && findLatestDeleteEnd(nilRead) < getStart(write.getValue())
        ? write.getValue()
        : NONE;
  }

  /**
   * Returns the latest position at which a delete that may explain {@code nilRead} may have
   * committed.
   */
  public int findLatestDeleteEnd(int nilRead) {
    Map.Entry<Integer, Integer> deleteEnd =
        latestDeleteEnds.floorEntry(history.getEndPosition(history.getTransaction(nilRead)));
    return deleteEnd == null ? Integer.MIN_VALUE : deleteEnd.getValue();
  }

  /**
   * Returns the writes of values that begin after each delete that may explain {@code nilRead}, and
   * before its transaction ends.
   */
  Collection<Integer> listLaterWrites(int nilRead) {
    int deleteEnd = findLatestDeleteEnd(nilRead);
    int end = history.getEndPosition(history.getTransaction(nilRead));
    return deleteEnd < end ? writesByStart.subMap(deleteEnd, false, end, true).values() : List.of();
  }
}
