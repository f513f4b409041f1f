package isofarm.checker.recovery;

import static isofarm.history.table.History.NONE;

import isofarm.checker.inference.DeleteTimeline;
import isofarm.checker.inference.KeyAccesses;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** The writes to one key, indexed so that the work for a read does not grow with their number. */
final class KeyVersions {
  /** The reads of other transactions' versions. */
  final IntArrayList externalReads = new IntArrayList();

  /** By transaction with an unknown outcome whose writes all succeeded, its last write. */
  final Map<Integer, Integer> unknownWrites = new LinkedHashMap<>();

  private final History history;
  private final boolean isList;

  /** The write of each value, aborted ones too. */
  private final Int2IntOpenHashMap writeOfValue = new Int2IntOpenHashMap();

  /** The committed transactions that have a write with a value. */
  private final IntSet committedWriters = new IntOpenHashSet();

  private final IntSet deleters = new IntOpenHashSet();
  private final DeleteTimeline deletes;
  private boolean hasRepeatedValue;
  private boolean hasWeakerWriter;

  KeyVersions(History history, KeyAccesses keys, int key) {
    this.history = history;
    isList = history.getKeyType(key) == KeyType.LIST;
    writeOfValue.defaultReturnValue(NONE);
    IntArrayList possibleDeletes = new IntArrayList();
    int lastWriter = NONE;
    for (int rank = keys.getStart(key); rank < keys.getEnd(key); rank++) {
      int access = keys.getAccess(rank);
      if (history.getVerb(access).isWrite()) {
        lastWriter = history.getTransaction(access);
        addWrite(access, possibleDeletes);
      } else if (history.getTransaction(access) != lastWriter) {
        externalReads.add(access);
      }
    }
    deletes = new DeleteTimeline(history, possibleDeletes);
  }

  private void addWrite(int write, IntArrayList possibleDeletes) {
    int writer = history.getTransaction(write);
    boolean isAborted = history.getOutcome(writer) == Outcome.ABORTED;
    hasWeakerWriter |= !isAborted && history.getOwnModel(writer) != null;
    if (history.getValue(write) != NONE) {
      hasRepeatedValue |= writeOfValue.put(history.getValue(write), write) != NONE;
      if (history.isCommitted(writer)) {
        committedWriters.add(writer);
      }
    } else if (!isAborted) {
      deleters.add(writer);
      possibleDeletes.add(write);
    }
    if (history.getOutcome(writer) == Outcome.UNKNOWN && !history.isPartial(writer)) {
      unknownWrites.put(writer, write);
    }
  }

  boolean hasUniqueValues() {
    return !hasRepeatedValue;
  }

  /**
   * Returns whether {@code read} of this register returned the value of an earlier commit that also
   * put the register {@code other}.
   */
  boolean observesWriterOf(int read, KeyVersions other) {
    int source = isList || other.isList ? NONE : writeOfValue.get(history.getValue(read));
    int writer = source == NONE ? NONE : history.getTransaction(source);
    return other.committedWriters.contains(writer)
        && !other.deleters.contains(writer)
        && history.getEndPosition(writer) < history.getEndPosition(history.getTransaction(read));
  }

  /** Returns the writes with an unknown outcome whose value {@code read} returned. */
  IntSet findObservedWrites(int read) {
    IntSet writes = IntSet.of();
    ListTrie lists = history.getLists();
    for (int value = history.getValue(read);
        value != NONE;
        value = isList ? lists.getPrefix(value) : NONE) {
      int write = writeOfValue.get(isList ? lists.getLastElement(value) : value);
      if (write != NONE && history.getOutcome(history.getTransaction(write)) == Outcome.UNKNOWN) {
        writes = writes.isEmpty() ? new IntOpenHashSet() : writes;
        writes.add(write);
      }
    }
    return writes;
  }

  /**
   * Returns whether {@code read}, which does not observe {@code write}, returned a version that
   * precedes it.
   *
   * @param isRealTime whether a write follows those that were acknowledged before its transaction
   *     began, and a read precedes the writes that began after its transaction ended
   */
  boolean precedesWrite(int read, int write, boolean isRealTime) {
    if (isList) {
      return true;
    }
    int value = history.getValue(read);
    int start = history.getStartPosition(history.getTransaction(write));
    int reader = history.getTransaction(read);
    boolean ordersByTime = isRealTime && !hasWeakerWriter;
    if (value == NONE) {
      return history.getValue(write) != NONE
          && (deleters.size() == (deleters.contains(reader) ? 1 : 0)
              || (ordersByTime && deletes.findLatestDeleteEnd(read) < start));
    }
    int source = writeOfValue.get(value);
    return ordersByTime
        && source != NONE
        && history.getTransaction(source) != reader
        && history.isCommitted(history.getTransaction(source))
        && history.getEndPosition(history.getTransaction(source)) < start;
  }
}
