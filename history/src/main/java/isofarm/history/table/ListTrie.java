package isofarm.history.table;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Every list that was read, and its prefixes. The empty list is {@link History#NONE}. A list has a
 * greater index than its prefixes.
 */
public final class ListTrie {
  // The fields of a list are adjacent, because following a child reads two of them.
  private static final int FIRST_CHILD = 0;
  private static final int FIRST_CHILD_TOKEN = 1;
  private static final int PREFIX = 2;
  private static final int LAST_ELEMENT = 3;
  private static final int LENGTH = 4;
  private static final int FIELD_COUNT = 5;

  private final Symbols symbols;
  private int[] fields = IntArrays.EMPTY_ARRAY;
  private int listCount;

  /** Per key, the first list of length 1 and its token. */
  private final IntArrayList firstRoots = new IntArrayList();

  /** Lists that are not the first extension of their prefix; empty unless reads disagree. */
  private final Long2IntOpenHashMap branches = new Long2IntOpenHashMap(0);

  ListTrie(Symbols symbols) {
    this.symbols = symbols;
    branches.defaultReturnValue(NONE);
  }

  /** Returns the list of {@code key} that is {@code prefix} followed by {@code token}. */
  public int extendList(int key, int prefix, int token) {
    while (prefix == NONE && firstRoots.size() <= 2 * key) {
      firstRoots.add(NONE);
      firstRoots.add(0);
    }
    int[] slots = prefix == NONE ? firstRoots.elements() : fields;
    int slot = prefix == NONE ? 2 * key : prefix * FIELD_COUNT;
    int firstChild = slots[slot + FIRST_CHILD];
    if (firstChild != NONE && slots[slot + FIRST_CHILD_TOKEN] == token) {
      return firstChild;
    }
    int element = symbols.internValue(key, token);
    if (firstChild == NONE) {
      slots[slot + FIRST_CHILD] = listCount;
      slots[slot + FIRST_CHILD_TOKEN] = token;
    } else {
      int branch = branches.putIfAbsent((long) prefix << Integer.SIZE | element, listCount);
      if (branch != NONE) {
        return branch;
      }
    }
    return addList(prefix, element);
  }

  private int addList(int prefix, int element) {
    int offset = listCount * FIELD_COUNT;
    fields = IntArrays.grow(fields, offset + FIELD_COUNT);
    fields[offset + FIRST_CHILD] = NONE;
    fields[offset + PREFIX] = prefix;
    fields[offset + LAST_ELEMENT] = element;
    fields[offset + LENGTH] = getLength(prefix) + 1;
    return listCount++;
  }

  public int getPrefix(int list) {
    return fields[list * FIELD_COUNT + PREFIX];
  }

  public int getLastElement(int list) {
    return fields[list * FIELD_COUNT + LAST_ELEMENT];
  }

  public int getLength(int list) {
    return list == NONE ? 0 : fields[list * FIELD_COUNT + LENGTH];
  }

  String formatList(int list) {
    String[] elements = new String[getLength(list)];
    for (int prefix = list; prefix != NONE; prefix = getPrefix(prefix)) {
      elements[getLength(prefix) - 1] = symbols.formatElement(getLastElement(prefix));
    }
    return String.join("", elements);
  }
}
