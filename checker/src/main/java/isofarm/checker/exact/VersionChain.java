package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The versions of one key in a {@link GuessedExecution}. Index 0 is the initial state. */
final class VersionChain {
  /** A read is compared with this many versions before its snapshot. */
  private static final int MAXIMUM_LAG_VERSIONS = 4096;

  /** Per version, the position of its commit, its {@link StateHashes hash} and its write. */
  final IntArrayList positions = IntArrayList.of(NONE);

  final LongArrayList states = LongArrayList.of(StateHashes.ABSENT);
  final IntArrayList writes = IntArrayList.of(NONE);

  /** The reads of the last version that precede the next one. */
  final IntArrayList pendingReads = new IntArrayList();

  void addVersion(int position, long state, int write) {
    positions.add(position);
    states.add(state);
    writes.add(write);
    pendingReads.clear();
  }

  /**
   * Returns the last matching version that was committed before {@code snapshot}, or {@code NONE}.
   */
  int findVersion(int snapshot, LongPredicate isMatchingState) {
    int found = Arrays.binarySearch(positions.elements(), 0, positions.size(), snapshot);
    int end = found < 0 ? ~found : found;
    for (int index = end - 1; index >= Math.max(0, end - MAXIMUM_LAG_VERSIONS); index--) {
      if (isMatchingState.test(states.getLong(index))) {
        return index;
      }
    }
    return NONE;
  }

  /** Returns the latest snapshot that shows version {@code index}. */
  int findLastSnapshot(int index) {
    return index + 1 < positions.size() ? positions.getInt(index + 1) : Integer.MAX_VALUE;
  }

  void removeVersion() {
    positions.popInt();
    states.popLong();
    writes.popInt();
  }

  /** Returns whether the key is absent both in {@code snapshot} and in {@code nextState}. */
  boolean staysAbsent(int snapshot, long nextState) {
    return nextState == StateHashes.ABSENT
        && states.getLong(findVersion(snapshot, any -> true)) == StateHashes.ABSENT;
  }
}
