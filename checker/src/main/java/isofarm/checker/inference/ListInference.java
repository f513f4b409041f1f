package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.history.proof.EdgeType;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Infers edges on a list. The version that a read observed is its result without the reader's own
 * earlier appends. An element that a version lacks follows that version, whether or not any read
 * shows it. Elements of uncommitted and unknown transactions are skipped over.
 */
final class ListInference {
  /** How many elements of a version that contradicts the version order are examined for edges. */
  private static final int MAXIMUM_BRANCH_LENGTH = 256;

  private final KeyContext context;
  private final History history;
  private final ListTrie lists;
  private final VersionOrder order;
  private final WriteSet unobservedAppends;
  private final BitSet checkedLists = new BitSet();

  /** The reads that end with their transaction's own appends. */
  private final BitSet readsOfOwnAppends = new BitSet();

  /** Per version length: the last committed append in it, the next one, and a read of it. */
  private final IntArrayList lastAppends = new IntArrayList();

  private final IntArrayList nextAppends = new IntArrayList();
  private final IntArrayList witnesses = new IntArrayList();

  ListInference(KeyContext context) {
    this.context = context;
    history = context.history;
    lists = history.getLists();
    order = new VersionOrder(lists, context.writeOfValue.length);
    unobservedAppends = new WriteSet(context);
  }

  void inferKey() {
    collectExternalReads();
    int readCount = context.sortExternalReads();
    if (readCount == 0) {
      return;
    }
    int longest = 0;
    for (int rank = 0; rank < readCount; rank++) {
      checkElements(context.getRead(rank), context.getVersion(rank));
      if (lists.getLength(context.getVersion(rank))
          > lists.getLength(context.getVersion(longest))) {
        longest = rank;
      }
    }
    int longestRead = context.getRead(longest);
    if (!order.loadVersion(context.getVersion(longest))) {
      context.reportViolation(Violation.DUPLICATE_ELEMENTS, longestRead);
      return;
    }
    collectUnobservedAppends(longestRead);
    addWriteEdges(readCount);
    addReadEdges(readCount, longestRead);
    if (!unobservedAppends.isEmpty()) {
      reportLostAppends();
    }
  }

  /**
   * Returns the position of an append in its key's version order, or the length of a read. An
   * unobserved append follows all others. A read that is no prefix of the order gives {@code NONE}.
   */
  int findPosition(int access) {
    if (history.getVerb(access).isWrite()) {
      return getPosition(access) == 0 ? Integer.MAX_VALUE : getPosition(access);
    }
    int list = history.getValue(access);
    return order.includesVersion(list) ? lists.getLength(list) : NONE;
  }

  private void collectExternalReads() {
    IntArrayList writes = context.writes;
    int writeCount = 0;
    int ownStart = 0;
    for (int index = 0; index < context.accesses.size(); index++) {
      int access = context.accesses.getInt(index);
      if (index > 0 && !context.isSameTransaction(context.accesses.getInt(index - 1), access)) {
        ownStart = writeCount;
      }
      if (writeCount < writes.size() && writes.getInt(writeCount) == access) {
        writeCount++;
        continue;
      }
      int version = history.getValue(access);
      int remaining = writeCount;
      while (remaining > ownStart
          && version != NONE
          && lists.getLastElement(version) == history.getValue(writes.getInt(remaining - 1))) {
        version = lists.getPrefix(version);
        remaining--;
      }
      if (remaining > ownStart) {
        context.reportViolation(Violation.INTERNAL, writes.getInt(remaining - 1), access);
        continue;
      }
      readsOfOwnAppends.set(access, writeCount > ownStart);
      int write = ownStart < writes.size() ? writes.getInt(ownStart) : NONE;
      context.addExternalRead(
          access, version, version, context.isSameTransaction(write, access) ? write : NONE);
    }
  }

  /** Checks the source of each element that no earlier read of the same prefix had. */
  private void checkElements(int read, int version) {
    if (findLastAppend(version) != NONE) {
      context.checkIntermediateRead(read, findLastAppend(version));
    }
    for (int list = version;
        list != NONE && !checkedLists.get(list);
        list = lists.getPrefix(list)) {
      checkedLists.set(list);
      int write = findLastAppend(list);
      int previousWrite = findLastAppend(lists.getPrefix(list));
      if (write == NONE) {
        context.reportViolation(Violation.GARBAGE_READ, read);
      } else if (context.hasOutcome(write, Outcome.ABORTED)) {
        context.reportViolation(Violation.ABORTED_READ, write, read);
      } else if (isCommitted(write) && context.hasOutcome(previousWrite, Outcome.ABORTED)) {
        context.reportViolation(Violation.DIRTY_UPDATE, previousWrite, write, read);
      }
    }
  }

  private int findLastAppend(int list) {
    return list == NONE ? NONE : context.writeOfValue[lists.getLastElement(list)];
  }

  private boolean isCommitted(int write) {
    return context.hasOutcome(write, Outcome.COMMITTED);
  }

  private int getPosition(int write) {
    return order.getPosition(history.getValue(write));
  }

  private void collectUnobservedAppends(int longestRead) {
    unobservedAppends.clearWrites();
    int previous = NONE;
    for (int index = 0; index < context.writes.size(); index++) {
      int write = context.writes.getInt(index);
      if (getPosition(write) == 0 && isCommitted(write)) {
        unobservedAppends.addWrite(write);
      } else if (getPosition(write) != 0
          && context.isSameTransaction(previous, write)
          && (getPosition(previous) == 0 || getPosition(previous) > getPosition(write))
          && !history.isPartial(history.getTransaction(write))) {
        context.reportViolation(Violation.REORDERED_APPENDS, previous, write, longestRead);
      }
      previous = write;
    }
  }

  private void addWriteEdges(int readCount) {
    int length = order.getLength();
    for (IntArrayList table : new IntArrayList[] {lastAppends, nextAppends, witnesses}) {
      table.size(length + 1);
      Arrays.fill(table.elements(), 0, length + 1, NONE);
    }
    for (int rank = readCount - 1; rank >= 0; rank--) {
      if (order.includesVersion(context.getVersion(rank))) {
        witnesses.set(lists.getLength(context.getVersion(rank)), context.getRead(rank));
      }
    }
    int witness = NONE;
    for (int position = length; position > 0; position--) {
      int element = order.getElement(position);
      int write = context.writeOfValue[element];
      witness = witnesses.getInt(position) == NONE ? witness : witnesses.getInt(position);
      context.witnessOfValue[element] = witness;
      nextAppends.set(position - 1, isCommitted(write) ? write : nextAppends.getInt(position));
    }
    for (int position = 1; position <= length; position++) {
      int write = context.writeOfValue[order.getElement(position)];
      lastAppends.set(position, isCommitted(write) ? write : lastAppends.getInt(position - 1));
      if (isCommitted(write)) {
        addSuccessorEdges(EdgeType.WW, write, position);
      }
    }
  }

  /** Adds edges from {@code access} to the committed appends that follow a version's length. */
  private void addSuccessorEdges(EdgeType type, int access, int length) {
    if (nextAppends.getInt(length) == NONE) {
      unobservedAppends.addEdges(type, access);
    } else {
      context.addEdge(type, access, nextAppends.getInt(length));
    }
  }

  private void addReadEdges(int readCount, int longestRead) {
    int previousUpdater = NONE;
    for (int rank = 0; rank < readCount; rank++) {
      int read = context.getRead(rank);
      int version = context.getVersion(rank);
      if (!order.includesVersion(version)) {
        context.reportViolation(Violation.INCOMPATIBLE_ORDER, read, longestRead);
        addBranchEdges(read, version);
        continue;
      }
      int length = lists.getLength(version);
      if (lastAppends.getInt(length) != NONE) {
        context.addEdge(EdgeType.WR, lastAppends.getInt(length), read);
      }
      if (context.mixingRule.isObligatory(read)) {
        addSuccessorEdges(context.getAntiDependencyType(read), read, length);
      }
      int update = context.getUpdate(rank);
      if (update == NONE) {
        continue;
      }
      if (!lacksAppend(rank, update)) {
        boolean isFuture = update > read;
        context.reportViolation(
            isFuture ? Violation.FUTURE_READ : Violation.DUPLICATE_ELEMENTS,
            isFuture ? new int[] {read, update} : new int[] {read});
        continue;
      }
      if (previousUpdater != NONE
          && lacksAppend(previousUpdater, update)
          && lacksAppend(rank, context.getUpdate(previousUpdater))) {
        context.reportLostUpdate(previousUpdater, rank);
      }
      previousUpdater = rank;
    }
  }

  /** Returns whether the version of a read that agrees with the order lacks {@code write}. */
  private boolean lacksAppend(int rank, int write) {
    return getPosition(write) == 0
        || getPosition(write) > lists.getLength(context.getVersion(rank));
  }

  /** Adds the edges of a read that contradicts the version order. */
  private void addBranchEdges(int read, int version) {
    if (isCommitted(findLastAppend(version))) {
      context.addEdge(EdgeType.WR, findLastAppend(version), read);
    }
    IntOpenHashSet branchWrites = new IntOpenHashSet();
    int fork = version;
    for (int length = 0; !order.includesVersion(fork); length++) {
      if (length == MAXIMUM_BRANCH_LENGTH) {
        return;
      }
      branchWrites.add(findLastAppend(fork));
      fork = lists.getPrefix(fork);
    }
    int nextAppend = nextAppends.getInt(lists.getLength(fork));
    if (nextAppend != NONE
        && !branchWrites.contains(nextAppend)
        && context.mixingRule.isObligatory(read)) {
      context.addEdge(EdgeType.RW, read, nextAppend);
    }
  }

  /**
   * Reports each committed append that the version order lacks, although a read shows an append
   * that its session made in a later transaction.
   */
  private void reportLostAppends() {
    Int2IntOpenHashMap missingOfSession = new Int2IntOpenHashMap();
    missingOfSession.defaultReturnValue(NONE);
    int write = NONE;
    int missing = NONE;
    for (int index = 0; index < context.accesses.size(); index++) {
      int access = context.accesses.getInt(index);
      if (history.getOwnModel(history.getTransaction(access)) != null) {
        continue; // A weaker level has no session order.
      }
      int session = history.getSession(history.getTransaction(access));
      int witness = readsOfOwnAppends.get(access) ? access : NONE;
      if (history.getVerb(access).isWrite()) {
        missing =
            context.isSameTransaction(write, access) ? missing : missingOfSession.get(session);
        write = access;
        witness = context.witnessOfValue[history.getValue(write)];
        if (witness == NONE && session != NONE && isCommitted(write)) {
          missingOfSession.put(session, write);
        }
      }
      if (missing != NONE && witness != NONE) {
        if (!containsAppend(witness, missing)) {
          context.reportViolation(Violation.LOST_APPEND, missing, write, witness);
        }
        missingOfSession.remove(session, missing);
        missing = NONE;
      }
    }
  }

  /** Returns whether {@code read} has {@code append}, which the version order lacks. */
  private boolean containsAppend(int read, int append) {
    for (int list = history.getValue(read);
        !order.includesVersion(list);
        list = lists.getPrefix(list)) {
      if (findLastAppend(list) == append) {
        return true;
      }
    }
    return false;
  }
}
