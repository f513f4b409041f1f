package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;
import static java.util.Objects.requireNonNull;

import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Represents the states of keys by 64-bit hashes, so that an append does not copy the value. */
public final class StateHashes {
  public static final long ABSENT = 0;
  private static final long EMPTY = 1;

  private final History history;
  private final Int2LongOpenHashMap hashOfList = new Int2LongOpenHashMap();

  public StateHashes(History history) {
    this.history = history;
    hashOfList.put(NONE, ABSENT);
  }

  /** Returns the state that {@code write} leaves if it finds {@code state}. */
  public long applyWrite(long state, int write) {
    long base = history.getVerb(write) == Verb.APPEND ? state : ABSENT;
    if (history.getValue(write) == NONE) {
      return ABSENT;
    } else if (history.getKeyType(history.getKey(write)) != KeyType.TEXT) {
      return extendHash(base, history.getValue(write));
    }
    long hash = base == ABSENT ? EMPTY : base;
    String text = requireNonNull(history.formatValue(write));
    for (int index = 0; index < text.length(); index++) {
      hash = extendHash(hash, text.charAt(index));
    }
    return hash;
  }

  /** Returns the state that {@code read} returned. */
  public long hashResult(int read) {
    if (history.getKeyType(history.getKey(read)) != KeyType.LIST) {
      return applyWrite(ABSENT, read);
    }
    ListTrie lists = history.getLists();
    IntArrayList unhashedLists = new IntArrayList();
    int list = history.getValue(read);
    for (; !hashOfList.containsKey(list); list = lists.getPrefix(list)) {
      unhashedLists.add(list);
    }
    long hash = hashOfList.get(list);
    while (!unhashedLists.isEmpty()) {
      hash = extendHash(hash, lists.getLastElement(unhashedLists.topInt()));
      hashOfList.put(unhashedLists.popInt(), hash);
    }
    return hash;
  }

  private static long extendHash(long hash, int symbol) {
    return HashCommon.murmurHash3(hash + symbol + 2);
  }
}
