package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the writes of one register, so that a part needs only those that concern its accesses.
 */
final class CandidateWrites {
  private final History history;
  private final boolean hasRealTimeOrder;
  private final boolean hasSerialOrder;
  private final Int2ObjectOpenHashMap<IntList> writesByWriter = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<IntList> writersByValue = new Int2ObjectOpenHashMap<>();

  /** The deleters that may take effect after any other transaction. */
  private final IntList unorderedDeleters = new IntArrayList();

  private final NavigableMap<Integer, IntList> deletersByEnd = new TreeMap<>();
  private long maximumDeleterDuration;

  /** By position, the latest start of an ordered writer that had left a value until then. */
  private final NavigableMap<Integer, Integer> putStartsByEnd = new TreeMap<>();

  /** {@code isMixed} says whether a transaction at a weaker level accesses any key. */
  CandidateWrites(History history, IntList writes, ConsistencyModel model, boolean isMixed) {
    this.history = history;
    hasRealTimeOrder = ModelRules.forModel(model).includesRealTimeOrder();
    hasSerialOrder = model.implies(ConsistencyModel.SERIALIZABLE) && !isMixed;
    for (int write : writes) {
      int writer = history.getTransaction(write);
      writesByWriter.computeIfAbsent(writer, unused -> new IntArrayList()).add(write);
      writersByValue
          .computeIfAbsent(history.getValue(write), unused -> new IntArrayList())
          .add(writer);
    }
    writesByWriter.keySet().intStream().sorted().forEach(this::indexWriter);
    int latestStart = Integer.MIN_VALUE;
    for (Map.Entry<Integer, Integer> entry : putStartsByEnd.entrySet()) {
      latestStart = Math.max(latestStart, entry.getValue());
      entry.setValue(latestStart);
    }
  }

  private void indexWriter(int writer) {
    IntList writes = writesByWriter.get(writer);
    boolean isDeleter = history.getVerb(writes.getInt(writes.size() - 1)) == Verb.DELETE;
    int start = history.getStartPosition(writer);
    int end = history.getEndPosition(writer);
    if (!hasRealTimeOrder || !history.isOrdered(writer)) {
      if (isDeleter) {
        unorderedDeleters.add(writer);
      }
    } else if (isDeleter) {
      deletersByEnd.computeIfAbsent(end, unused -> new IntArrayList()).add(writer);
      maximumDeleterDuration = Math.max(maximumDeleterDuration, (long) end - start);
    } else {
      putStartsByEnd.merge(end, start, Math::max);
    }
  }

  /**
   * Returns {@code access}, the writes of its transaction, and the writes of those whose state it
   * may have found. Returns null if they are too many for a part, or one may have had no effect.
   */
  @Nullable IntList listClosure(int access) {
    IntList transactions = IntArrayList.of(history.getTransaction(access));
    if (history.getVerb(access).isRead()) {
      if (history.getValue(access) == NONE) {
        addDeleters(history.getTransaction(access), transactions);
      } else {
        addTransactions(
            writersByValue.getOrDefault(history.getValue(access), IntList.of()), transactions);
      }
    }
    IntList writes = new IntArrayList();
    for (int index = 0; index < transactions.size() && !isTooLarge(transactions); index++) {
      IntList ownWrites = writesByWriter.getOrDefault(transactions.getInt(index), IntList.of());
      writes.addAll(ownWrites);
      // A delete that finds no row has no write conflict.
      if (!hasSerialOrder
          && ownWrites.intStream().anyMatch(write -> history.getVerb(write) == Verb.DELETE)) {
        addDeleters(transactions.getInt(index), transactions);
      }
    }
    writes.add(access);
    return isTooLarge(transactions) || transactions.intStream().anyMatch(history::isPartial)
        ? null
        : writes;
  }

  /** Adds the deleters that neither follow {@code reader} nor precede a put that precedes it. */
  private void addDeleters(int reader, IntList transactions) {
    addTransactions(unorderedDeleters, transactions);
    Map.Entry<Integer, Integer> put =
        history.getOwnModel(reader) == null
            ? putStartsByEnd.lowerEntry(history.getStartPosition(reader))
            : null;
    for (Map.Entry<Integer, IntList> entry :
        deletersByEnd.tailMap(put == null ? Integer.MIN_VALUE : put.getValue()).entrySet()) {
      if (isTooLarge(transactions)
          || (history.isOrdered(reader)
              && entry.getKey() - history.getEndPosition(reader) > maximumDeleterDuration)) {
        return;
      }
      IntList deleters = new IntArrayList(entry.getValue());
      deleters.removeIf(deleter -> history.precedesInRealTime(reader, deleter));
      addTransactions(deleters, transactions);
    }
  }

  private static void addTransactions(IntList added, IntList transactions) {
    for (int index = 0; index < added.size() && !isTooLarge(transactions); index++) {
      if (!transactions.contains(added.getInt(index))) {
        transactions.add(added.getInt(index));
      }
    }
  }

  private static boolean isTooLarge(IntList transactions) {
    return transactions.size() > Part.MAXIMUM_TRANSACTIONS;
  }
}
