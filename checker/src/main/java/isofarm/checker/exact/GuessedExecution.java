package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.MixingRule;
import isofarm.checker.inference.OrderInference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;

/**
 * Installs the committed writes in a given order, and assigns each read a version. If the model
 * allows the resulting dependency graph, that execution shows that the history is valid. A failure
 * proves nothing.
 */
final class GuessedExecution {
  /** A read of another transaction's version, or a delete that counted such a row. */
  record ExternalRead(int access, LongPredicate isMatchingState) {}

  private final History history;
  private final ConsistencyModel model;
  private final MixingRule mixingRule;
  private final BitSet ignoredAccesses;
  private final StateHashes states;
  private final Int2ObjectOpenHashMap<VersionChain> chainOfKey = new Int2ObjectOpenHashMap<>();
  private final DependencyGraph graph;

  /**
   * Pairs of a read and a write of a key with a weaker transaction, which need only snapshot
   * isolation.
   */
  private final IntArrayList mixedAntiDependencies = new IntArrayList();

  private final BitSet unexplainedTransactions = new BitSet();

  GuessedExecution(
      History history, ConsistencyModel model, MixingRule mixingRule, BitSet ignoredAccesses) {
    this.history = history;
    this.model = model;
    this.mixingRule = mixingRule;
    this.ignoredAccesses = ignoredAccesses;
    states = new StateHashes(history);
    graph = new DependencyGraph(history.getTransactionCount(), history.getAccessCount());
  }

  /**
   * Returns the transactions that have no snapshot or are on a forbidden cycle.
   *
   * @param getPreferredSnapshot gives the position in {@code commitOrder} that a transaction's
   *     snapshot is tried at first. Otherwise it is as late as possible
   */
  BitSet findUnexplainedTransactions(int[] commitOrder, IntUnaryOperator getPreferredSnapshot) {
    for (int position = 0; position < commitOrder.length; position++) {
      runTransaction(
          commitOrder[position],
          position,
          Math.min(position, getPreferredSnapshot.applyAsInt(commitOrder[position])));
    }
    ModelRules rules = ModelRules.forModel(model);
    if (rules.includesProcessOrder()) {
      OrderInference.addProcessEdges(history, graph);
    }
    if (rules.includesRealTimeOrder()) {
      OrderInference.addRealTimeEdges(history, graph);
    }
    unexplainedTransactions.or(CycleSearch.findCyclicVertices(graph, rules));
    if (!mixedAntiDependencies.isEmpty()) {
      for (int index = 0; index < mixedAntiDependencies.size(); index += 2) {
        addEdge(
            EdgeType.RW,
            mixedAntiDependencies.getInt(index),
            mixedAntiDependencies.getInt(index + 1));
      }
      unexplainedTransactions.or(
          CycleSearch.findCyclicVertices(
              graph,
              ModelRules.forModel(
                  model.findCommonModel(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION))));
    }
    return unexplainedTransactions.get(0, history.getTransactionCount());
  }

  ConsistencyModel getLevel(int transaction) {
    ConsistencyModel own = history.getOwnModel(transaction);
    return own == null ? model : model.findCommonModel(own);
  }

  private void runTransaction(int transaction, int position, int preferredSnapshot) {
    Map<Integer, IntArrayList> writesByKey = new HashMap<>();
    List<ExternalRead> reads = collectReads(transaction, writesByKey);
    ConsistencyModel level = getLevel(transaction);
    int snapshot = position;
    if (level.implies(ConsistencyModel.READ_ATOMIC)
        && findSnapshot(reads, preferredSnapshot) == preferredSnapshot) {
      snapshot = preferredSnapshot;
    }
    // Under monotonic atomic view, the snapshots of a transaction's statements ascend.
    boolean isAtomic = level.implies(ConsistencyModel.MONOTONIC_ATOMIC_VIEW);
    for (int end = reads.size(); end > 0; ) {
      int start = findGroupStart(reads, end, level);
      List<ExternalRead> group = reads.subList(start, end);
      int found = findSnapshot(group, snapshot);
      if (found == NONE) {
        unexplainedTransactions.set(transaction);
      } else {
        group.forEach(read -> addReadEdges(read, found, level));
        snapshot = isAtomic ? found : snapshot;
      }
      end = start;
    }
    for (IntArrayList writes : writesByKey.values()) {
      installWrites(
          writes,
          position,
          level.implies(ConsistencyModel.SNAPSHOT_ISOLATION) ? snapshot : position,
          level);
    }
  }

  /**
   * Returns the index of the first read that shares its snapshot with the one before {@code end}.
   */
  int findGroupStart(List<ExternalRead> reads, int end, ConsistencyModel level) {
    if (level.implies(ConsistencyModel.READ_ATOMIC)) {
      return 0;
    }
    int start = end - 1;
    while (level == ConsistencyModel.MONOTONIC_ATOMIC_VIEW
        && start > 0
        && history.getOperation(reads.get(start - 1).access)
            == history.getOperation(reads.get(start).access)) {
      start--;
    }
    return start;
  }

  List<ExternalRead> collectReads(int transaction, Map<Integer, IntArrayList> writesByKey) {
    List<ExternalRead> reads = new ArrayList<>();
    for (int access = history.getAccessStart(transaction);
        access < history.getAccessEnd(transaction);
        access++) {
      int key = history.getKey(access);
      if (history.getKeyType(key) == KeyType.INCONSISTENT
          || (ignoredAccesses.get(access) && history.getVerb(access).isRead())) {
        continue;
      }
      IntArrayList writes = writesByKey.getOrDefault(key, new IntArrayList());
      if (history.getVerb(access).isWrite()) {
        if (history.isRowDelete(access) && writes.isEmpty() && !ignoredAccesses.get(access)) {
          reads.add(new ExternalRead(access, state -> state != StateHashes.ABSENT));
        }
        writes.add(access);
        writesByKey.put(key, writes);
      } else if (writes.isEmpty()
          || writes.intStream().allMatch(write -> history.getVerb(write) == Verb.APPEND)) {
        long result = states.hashResult(access);
        int writeCount = writes.size();
        reads.add(
            new ExternalRead(access, state -> applyWrites(state, writes, writeCount) == result));
      }
    }
    return reads;
  }

  long applyWrites(long state, IntList writes, int count) {
    long result = state;
    for (int index = 0; index < count; index++) {
      result = states.applyWrite(result, writes.getInt(index));
    }
    return result;
  }

  /**
   * Returns the latest snapshot up to {@code limit} that explains all {@code reads}, or {@code
   * NONE}.
   */
  int findSnapshot(List<ExternalRead> reads, int limit) {
    int snapshot = limit;
    for (int index = 0, matchCount = 0;
        matchCount < reads.size();
        index = (index + 1) % reads.size()) {
      VersionChain chain = getChain(reads.get(index).access);
      int version = chain.findVersion(snapshot, reads.get(index).isMatchingState);
      if (version == NONE) {
        return NONE;
      }
      matchCount = chain.findLastSnapshot(version) < snapshot ? 1 : matchCount + 1;
      snapshot = Math.min(snapshot, chain.findLastSnapshot(version));
    }
    return snapshot;
  }

  private void addReadEdges(ExternalRead read, int snapshot, ConsistencyModel level) {
    VersionChain chain = getChain(read.access);
    int version = chain.findVersion(snapshot, read.isMatchingState);
    addEdge(EdgeType.WR, chain.writes.getInt(version), read.access);
    boolean isRepeatable =
        level.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
            || (level == ConsistencyModel.REPEATABLE_READ
                && level == model
                && (chain.states.getLong(version) != StateHashes.ABSENT
                    || (history.getVerb(read.access).isRead()
                        && !ModelRules.forModel(level).isPredicateRead(history, read.access))));
    if (isRepeatable && version + 1 < chain.writes.size()) {
      addAntiDependency(read.access, chain.writes.getInt(version + 1));
    } else if (isRepeatable) {
      chain.pendingReads.add(read.access);
    }
  }

  private void installWrites(
      IntArrayList writes, int position, int snapshot, ConsistencyModel level) {
    int write = writes.topInt();
    VersionChain chain = getChain(write);
    long state = applyWrites(chain.states.topLong(), writes, writes.size());
    if (chain.staysAbsent(snapshot, state)) {
      // A key that is absent before and after was only read.
      if (!ignoredAccesses.get(write)) {
        addReadEdges(new ExternalRead(write, any -> true), snapshot, level);
      }
      return;
    }
    addEdge(EdgeType.WW, chain.writes.topInt(), write);
    chain.pendingReads.forEach(read -> addAntiDependency(read, write));
    chain.addVersion(position, state, write);
  }

  private void addAntiDependency(int read, int write) {
    if (mixingRule.isMixedKey(history.getKey(read))) {
      mixedAntiDependencies.add(read);
      mixedAntiDependencies.add(write);
    } else {
      addEdge(EdgeType.RW, read, write);
    }
  }

  private void addEdge(EdgeType type, int from, int to) {
    if (from != NONE) {
      graph.addEdge(history.getTransaction(from), history.getTransaction(to), type, from, to);
    }
  }

  VersionChain getChain(int access) {
    return chainOfKey.computeIfAbsent(history.getKey(access), key -> new VersionChain());
  }
}
