package isofarm.checker.recovery;

import static isofarm.history.table.History.NONE;

import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The writes to one key that may have committed, and the reads of other transactions' versions. */
final class KeyVersions {
  final IntArrayList externalReads = new IntArrayList();

  /** The last write of each transaction whose writes all succeeded. */
  final IntArrayList finalWrites = new IntArrayList();

  private final History history;
  private final boolean isList;

  /** The writes of each value, aborted ones too. Deletes have the value {@code NONE}. */
  private final Map<Integer, IntArrayList> writesByValue = new HashMap<>();

  private int lastWriter = NONE;
  private boolean hasRepeatedValue;

  KeyVersions(History history, int key) {
    this.history = history;
    isList = history.getKeyType(key) == KeyType.LIST;
  }

  /** Adds the key's next access, in the order of the history. */
  void addAccess(int access) {
    int transaction = history.getTransaction(access);
    if (history.getVerb(access).isRead()) {
      if (transaction != lastWriter) {
        externalReads.add(access);
      }
      return;
    }
    IntArrayList equalWrites =
        writesByValue.computeIfAbsent(history.getValue(access), unused -> new IntArrayList(1));
    hasRepeatedValue |= history.getValue(access) != NONE && !equalWrites.isEmpty();
    equalWrites.add(access);
    if (history.getOutcome(transaction) != Outcome.ABORTED && !history.isPartial(transaction)) {
      if (transaction == lastWriter) {
        finalWrites.popInt();
      }
      finalWrites.add(access);
    }
    lastWriter = transaction;
  }

  boolean hasUniqueValues() {
    return !hasRepeatedValue;
  }

  /** Returns the writes whose value {@code read} returned. */
  IntSet findObservedWrites(int read) {
    IntSet writes = new IntOpenHashSet();
    ListTrie lists = history.getLists();
    for (int value = history.getValue(read);
        value != NONE;
        value = isList ? lists.getPrefix(value) : NONE) {
      writes.addAll(listWrites(isList ? lists.getLastElement(value) : value));
    }
    return writes;
  }

  private IntList listWrites(int value) {
    return writesByValue.getOrDefault(value, IntArrayList.of());
  }

  /**
   * Returns whether {@code read}, which does not observe {@code write}, returned a version that
   * precedes it.
   *
   * @param ordersByTime whether a write follows those that were acknowledged before its transaction
   *     began, and a read precedes the writes that began after its transaction ended
   */
  boolean precedesWrite(int read, int write, boolean ordersByTime) {
    if (isList) {
      return true;
    }
    int value = history.getValue(read);
    int start = history.getStartPosition(history.getTransaction(write));
    int end = history.getEndPosition(history.getTransaction(read));
    int[] sources =
        listWrites(value)
            .intStream()
            .map(history::getTransaction)
            .filter(
                source ->
                    source != history.getTransaction(read)
                        && history.getOutcome(source) != Outcome.ABORTED)
            .toArray();
    return value != history.getValue(write)
        && (value == NONE || sources.length > 0)
        && Arrays.stream(sources)
            .allMatch(
                source ->
                    ordersByTime
                        && ((history.isCommitted(source) && history.getEndPosition(source) < start)
                            || history.getStartPosition(source) > end));
  }

  /**
   * Returns whether {@code write} is a delete whose transaction is not known to have read a value.
   */
  boolean isBlindDelete(int write) {
    return history.getValue(write) == NONE
        && externalReads
            .intStream()
            .noneMatch(
                read ->
                    history.getTransaction(read) == history.getTransaction(write)
                        && history.getValue(read) != NONE);
  }
}
