package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** The order of one key's elements, as its longest observed version shows it. */
final class VersionOrder {
  private final ListTrie lists;

  /** Per length, the prefix of the longest version. */
  private final IntArrayList prefixes = new IntArrayList();

  /** Per value, its 1-based position in the longest version of its key, or 0. */
  private final int[] positions;

  private final BitSet orderedLists = new BitSet();

  VersionOrder(ListTrie lists, int valueCount) {
    this.lists = lists;
    positions = new int[valueCount];
  }

  /** Adopts {@code longestVersion}. Returns false if it repeats an element. */
  boolean loadVersion(int longestVersion) {
    prefixes.size(lists.getLength(longestVersion) + 1);
    prefixes.set(0, NONE);
    for (int list = longestVersion; list != NONE; list = lists.getPrefix(list)) {
      int element = lists.getLastElement(list);
      if (positions[element] != 0) {
        return false;
      }
      positions[element] = lists.getLength(list);
      prefixes.set(lists.getLength(list), list);
      orderedLists.set(list);
    }
    return true;
  }

  int getLength() {
    return prefixes.size() - 1;
  }

  int getElement(int position) {
    return lists.getLastElement(prefixes.getInt(position));
  }

  /** Returns the 1-based position of {@code element}, or 0 if the longest version lacks it. */
  int getPosition(int element) {
    return positions[element];
  }

  /** Returns whether {@code version} is a prefix of the longest version of its key. */
  boolean includesVersion(int version) {
    return version == NONE || orderedLists.get(version);
  }
}
