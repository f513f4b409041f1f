package isofarm.checker.inference;

import isofarm.history.table.History;
import java.util.Arrays;

/** The accesses of a history, ranked by key, then by transaction, and then in operation order. */
public final class KeyAccesses {
  private final int[] starts;
  private final int[] accesses;

  /** Runs a counting sort. */
  public KeyAccesses(History history) {
    int keyCount = history.getSymbols().getKeyCount();
    starts = new int[keyCount + 2];
    accesses = new int[history.getAccessCount()];
    for (int access = 0; access < accesses.length; access++) {
      starts[history.getKey(access) + 2]++;
    }
    for (int key = 0; key < keyCount; key++) {
      starts[key + 2] += starts[key + 1];
    }
    for (int access = 0; access < accesses.length; access++) {
      accesses[starts[history.getKey(access) + 1]++] = access;
    }
  }

  /** Returns the first rank of {@code key}. */
  public int getStart(int key) {
    return starts[key];
  }

  public int getEnd(int key) {
    return starts[key + 1];
  }

  public int getAccess(int rank) {
    return accesses[rank];
  }

  public int findRank(int key, int access) {
    return Arrays.binarySearch(accesses, getStart(key), getEnd(key), access);
  }

  int[] getAccesses() {
    return accesses;
  }
}
