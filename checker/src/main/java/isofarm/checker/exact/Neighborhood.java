package isofarm.checker.exact;

import isofarm.checker.inference.KeyAccesses;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.BitSet;

/** Selects the transactions around one, which in a generated run are about those of its round. */
final class Neighborhood {
  /** A star with a bystander has this many transactions. */
  static final int MAXIMUM_SIZE = 8;

  /** How many accesses of a key, on each side of one, are examined for conflicts. */
  private static final int KEY_DISTANCE = 10;

  /** A larger transaction neighbors very many others, so it is only the center of its own part. */
  private static final int MAXIMUM_NEIGHBOR_ACCESSES = 40;

  private Neighborhood() {}

  /**
   * Returns {@code center} and then, nearest in time first, the committed transactions that
   * conflict with an earlier member.
   */
  static IntList listTransactions(
      History history, KeyAccesses keys, BitSet undecidedReads, int center) {
    return listTransactions(history, keys, undecidedReads, center, false);
  }

  /** {@code isExtended} doubles the size and admits unknown outcomes, which no proof can have. */
  static IntList listTransactions(
      History history, KeyAccesses keys, BitSet undecidedReads, int center, boolean isExtended) {
    int size = isExtended ? Part.MAXIMUM_TRANSACTIONS : MAXIMUM_SIZE;
    IntList members = new IntArrayList();
    IntSet seen = new IntOpenHashSet(new int[] {center});
    LongHeapPriorityQueue candidates = new LongHeapPriorityQueue(new long[] {center});
    while (!candidates.isEmpty() && members.size() < size) {
      int member = (int) candidates.dequeueLong();
      members.add(member);
      for (int access = history.getAccessStart(member);
          access < history.getAccessEnd(member);
          access++) {
        if (isLarge(history, member)
            && history.getVerb(access) == Verb.SCAN
            && !undecidedReads.get(access)) {
          continue;
        }
        int key = history.getKey(access);
        int ownRank = keys.findRank(key, access);
        boolean isWrite = history.getVerb(access).isWrite();
        int end = Math.min(keys.getEnd(key), ownRank + KEY_DISTANCE + 1);
        for (int rank = Math.max(keys.getStart(key), ownRank - KEY_DISTANCE); rank < end; rank++) {
          int other = history.getTransaction(keys.getAccess(rank));
          if ((isWrite || history.getVerb(keys.getAccess(rank)).isWrite())
              && (isExtended
                  ? history.getOutcome(other) != Outcome.ABORTED
                  : history.isCommitted(other))
              && !isLarge(history, other)
              && seen.add(other)) {
            candidates.enqueue(measureDistance(history, center, other) << Integer.SIZE | other);
          }
        }
      }
    }
    return members;
  }

  private static boolean isLarge(History history, int transaction) {
    return history.getAccessEnd(transaction) - history.getAccessStart(transaction)
        > MAXIMUM_NEIGHBOR_ACCESSES;
  }

  /** A parked transaction is near those that began with it and those that ended with it. */
  private static long measureDistance(History history, int first, int second) {
    return Math.min(
        Math.abs(history.getEndPosition(first) - history.getEndPosition(second)),
        Math.abs(history.getStartPosition(first) - history.getStartPosition(second)));
  }
}
