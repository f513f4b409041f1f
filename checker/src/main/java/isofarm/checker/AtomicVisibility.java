package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.DeleteEffects;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.recovery.RecoveryAnomalies;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Proof;
import isofarm.history.proof.Signatures;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.ListTrie;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Checks read atomic and monotonic atomic view (Bailis et al., "Highly Available Transactions",
 * 2013, and "Scalable Atomic Visibility with RAMP Transactions", 2014).
 *
 * <p>A reader that observes one write of T must read T's version, or a later one, of every key that
 * T writes: under read atomic in all its reads, and under monotonic atomic view in later
 * statements. A list without T's element, or the initial state, violates that at once. Any other
 * version of a register is thereby forced to follow T's, and these orders must not form a cycle
 * with ww and wr.
 */
final class AtomicVisibility {
  /** {@code read} did not return {@code write}, whose transaction {@code observation} had shown. */
  private record Miss(Dependency observation, int write, int read) {}

  private final History history;
  private final Inference inference;
  private final DependencyGraph graph;
  private final KeyAccesses keyAccesses;
  private final ConsistencyModel model;
  private final BitSet invalidTransactions;
  private final int anomalyLimit;
  private final List<Anomaly> anomalies = new ArrayList<>();

  /** The miss behind each derived edge. */
  private final List<Miss> forcingMisses = new ArrayList<>();

  /** For each read of a register, another transaction's write that it returned, or {@code NONE}. */
  private final int[] sources;

  private final BitSet deletedKeys = new BitSet();
  private final BitSet uncertainWrites;

  /** For each transaction, one bit for each written key modulo 64, which saves most searches. */
  private final long[] writtenKeyMasks;

  /** The writers that the current reader has observed. */
  private final IntArrayList observedWriters = new IntArrayList();

  /** For each writer, the first read of the current reader that observed it, and the write. */
  private final int[] observingReads;

  private final int[] observedWrites;

  /** For each writer, the latest examined read whose result has one of its writes. */
  private final int[] containingReads;

  private AtomicVisibility(
      History history,
      Inference inference,
      ConsistencyModel model,
      BitSet invalidTransactions,
      int anomalyLimit) {
    this.history = history;
    this.inference = inference;
    this.model = model;
    this.invalidTransactions = invalidTransactions;
    this.anomalyLimit = anomalyLimit;
    graph = inference.getGraph();
    keyAccesses = inference.getKeyAccesses();
    uncertainWrites = DeleteEffects.findUncertainWrites(history, keyAccesses, model);
    sources = createTable(history.getAccessCount());
    writtenKeyMasks = new long[history.getTransactionCount()];
    observingReads = createTable(history.getTransactionCount());
    observedWrites = createTable(history.getTransactionCount());
    containingReads = createTable(history.getTransactionCount());
  }

  private static int[] createTable(int length) {
    int[] table = new int[length];
    Arrays.fill(table, NONE);
    return table;
  }

  /**
   * Returns up to {@code anomalyLimit} anomalies, one for each reader outside {@code
   * invalidTransactions}, and adds the readers to that set. Under another model there is none.
   */
  static List<Anomaly> findAnomalies(
      History history,
      Inference inference,
      ConsistencyModel model,
      BitSet invalidTransactions,
      int anomalyLimit) {
    if (!model.promisesOnlyAtomicVisibility()) {
      return List.of();
    }
    AtomicVisibility check =
        new AtomicVisibility(history, inference, model, invalidTransactions, anomalyLimit);
    check.collectSources();
    for (int reader = invalidTransactions.nextClearBit(0);
        reader < history.getTransactionCount() && check.anomalies.size() < anomalyLimit;
        reader = invalidTransactions.nextClearBit(reader + 1)) {
      ConsistencyModel ownModel = history.getOwnModel(reader);
      if (ownModel == null || ownModel.implies(model)) {
        check.checkReader(reader);
      }
    }
    if (!check.forcingMisses.isEmpty() && check.anomalies.size() < anomalyLimit) {
      var unused =
          CycleSearch.findCycles(
              check.graph, ModelRules.forModel(ConsistencyModel.READ_COMMITTED), check::reportWalk);
    }
    check.graph.removeDerivedEdges();
    return check.anomalies;
  }

  private void collectSources() {
    for (int access = 0; access < sources.length; access++) {
      int transaction = history.getTransaction(access);
      int key = history.getKey(access);
      int value = history.getValue(access);
      writtenKeyMasks[transaction] |= history.getVerb(access).isWrite() ? 1L << key : 0;
      if (history.getVerb(access) == Verb.DELETE
          && history.getOutcome(transaction) != Outcome.ABORTED) {
        deletedKeys.set(key);
      } else if (value != NONE && inference.hasUniqueValues(key) && !inference.isList(key)) {
        int write = inference.findWrite(value);
        sources[access] =
            write == NONE || history.getTransaction(write) == transaction ? NONE : write;
      }
    }
    // Where values repeat, only the wr edges identify a source.
    for (int writer = 0; writer < history.getTransactionCount(); writer++) {
      for (int edge = graph.getFirstEdge(writer); edge != NONE; edge = graph.getNextEdge(edge)) {
        if (graph.getType(edge) == EdgeType.WR) {
          Dependency dependency = graph.describePath(writer, edge, edge);
          sources[dependency.toAccess()] = dependency.fromAccess();
        }
      }
    }
  }

  private void checkReader(int reader) {
    observedWriters.clear();
    int start = history.getAccessStart(reader);
    int end = history.getAccessEnd(reader);
    int unobserved = start;
    for (int read = start; read < end; read++) {
      while (unobserved < (model == ConsistencyModel.READ_ATOMIC ? end : read)) {
        observeWrites(unobserved++);
      }
      if (isCheckable(read)) {
        observeWrites(read);
        checkRead(read);
      }
    }
  }

  private void observeWrites(int access) {
    if (history.getVerb(access).isWrite() || !inference.isList(history.getKey(access))) {
      observeWrite(sources[access], access);
      return;
    }
    ListTrie lists = history.getLists();
    for (int list = history.getValue(access); list != NONE; list = lists.getPrefix(list)) {
      observeWrite(inference.findWrite(lists.getLastElement(list)), access);
    }
  }

  private void observeWrite(int write, int read) {
    int writer = write == NONE ? NONE : history.getTransaction(write);
    if (writer == NONE
        || writer == history.getTransaction(read)
        || history.getOutcome(writer) == Outcome.ABORTED
        || history.isPartial(writer)) {
      return;
    }
    containingReads[writer] = read;
    if (!isObserved(writer, read)) {
      observedWriters.add(writer);
      observingReads[writer] = read;
      observedWrites[writer] = write;
    }
  }

  private boolean isObserved(int writer, int read) {
    return observingReads[writer] >= history.getAccessStart(history.getTransaction(read));
  }

  /** Returns whether {@code access} is a read that identifies a version of other transactions. */
  private boolean isCheckable(int access) {
    int reader = history.getTransaction(access);
    int key = history.getKey(access);
    if (history.getVerb(access).isWrite()) {
      return false;
    } else if (history.getValue(access) != NONE) {
      return inference.isList(key)
          || (sources[access] != NONE
              && history.isCommitted(history.getTransaction(sources[access])));
    }
    return !history.mayMissReplacedRow(access)
        && !deletedKeys.get(key)
        && findLastWrite(reader, key, access) == NONE;
  }

  /** Visits the key's writes or the observed writers, whichever are fewer. */
  private void checkRead(int read) {
    int key = history.getKey(read);
    if (observedWriters.size() < keyAccesses.getEnd(key) - keyAccesses.getStart(key)) {
      for (int index = 0; index < observedWriters.size(); index++) {
        checkWriter(observedWriters.getInt(index), read);
      }
      return;
    }
    for (int rank = keyAccesses.getStart(key); rank < keyAccesses.getEnd(key); rank++) {
      int access = keyAccesses.getAccess(rank);
      if (history.getVerb(access).isWrite() && isObserved(history.getTransaction(access), read)) {
        checkWriter(history.getTransaction(access), read);
      }
    }
  }

  private void checkWriter(int writer, int read) {
    int key = history.getKey(read);
    if (containingReads[writer] == read || (writtenKeyMasks[writer] & (1L << key)) == 0) {
      return;
    }
    int write = findLastWrite(writer, key, history.getAccessEnd(writer));
    if (write == NONE || isBlindDelete(write) || uncertainWrites.get(write)) {
      return;
    }
    Miss miss =
        new Miss(
            createDependency(EdgeType.WR, observedWrites[writer], observingReads[writer], NONE),
            write,
            read);
    if (model == ConsistencyModel.MONOTONIC_ATOMIC_VIEW && !followsObservation(miss)) {
      return;
    } else if (history.getValue(read) == NONE || inference.isList(history.getKey(read))) {
      reportMiss(miss, List.of());
    } else if (history.isCommitted(writer)) {
      forcingMisses.add(miss);
      int source = sources[read];
      graph.addDerivedEdge(writer, history.getTransaction(source), EdgeType.WW, write, source);
    }
  }

  /** Returns the rank of the first access to {@code key} that is not below {@code access}. */
  private int findCeilingRank(int key, int access) {
    int rank = keyAccesses.findRank(key, access);
    return rank < 0 ? ~rank : rank;
  }

  /** Returns the last write of {@code transaction} to {@code key} below {@code endAccess}. */
  private int findLastWrite(int transaction, int key, int endAccess) {
    for (int rank = findCeilingRank(key, endAccess) - 1;
        rank >= keyAccesses.getStart(key)
            && history.getTransaction(keyAccesses.getAccess(rank)) == transaction;
        rank--) {
      if (history.getVerb(keyAccesses.getAccess(rank)).isWrite()) {
        return keyAccesses.getAccess(rank);
      }
    }
    return NONE;
  }

  /** A delete may have done nothing, unless its transaction first read a value. */
  private boolean isBlindDelete(int write) {
    if (history.getValue(write) != NONE) {
      return false;
    }
    int start = history.getAccessStart(history.getTransaction(write));
    int first = keyAccesses.getAccess(findCeilingRank(history.getKey(write), start));
    return history.getVerb(first).isWrite() || history.getValue(first) == NONE;
  }

  private Dependency createDependency(EdgeType type, int from, int to, int derivedIndex) {
    return new Dependency(
        history.getTransaction(from),
        history.getTransaction(to),
        type,
        from,
        to,
        false,
        derivedIndex);
  }

  /** The rest of a closed walk forces the converse of its first derived edge. */
  private void reportWalk(List<Dependency> walk) {
    for (int index = 0; index < walk.size(); index++) {
      if (walk.get(index).derivedIndex() != NONE) {
        List<Dependency> rest = new ArrayList<>(walk);
        Collections.rotate(rest, -index);
        reportMiss(forcingMisses.get(rest.remove(0).derivedIndex()), rest);
        return;
      }
    }
  }

  /** {@code path} leads from the register version that was read to the missed one, if needed. */
  private void reportMiss(Miss miss, List<Dependency> path) {
    if (anomalies.size() == anomalyLimit || invalidTransactions.get(miss.observation.to())) {
      return;
    }
    invalidTransactions.set(miss.observation.to());
    boolean isMonotonic =
        followsObservation(miss)
            && path.stream()
                .filter(edge -> edge.derivedIndex() != NONE)
                .allMatch(edge -> followsObservation(forcingMisses.get(edge.derivedIndex())));
    ConsistencyModel weakestModel =
        isMonotonic ? ConsistencyModel.MONOTONIC_ATOMIC_VIEW : ConsistencyModel.READ_ATOMIC;
    // A transaction with an unknown outcome is never a vertex of a cycle.
    anomalies.add(
        history.isCommitted(miss.observation.from())
            ? describeCycle(miss, path, weakestModel)
            : RecoveryAnomalies.createAnomaly(
                history,
                "partial-commit",
                weakestModel,
                miss.write,
                miss.read,
                miss.observation.fromAccess(),
                miss.observation.toAccess()));
  }

  private Anomaly describeCycle(Miss miss, List<Dependency> path, ConsistencyModel weakestModel) {
    List<Derivation> derivations = path.isEmpty() ? List.of() : deriveOrders(miss, path);
    boolean isPredicate =
        history.getVerb(miss.read) == Verb.SCAN && history.getValue(miss.read) == NONE;
    EdgeType type = isPredicate ? EdgeType.PREDICATE_RW : EdgeType.RW;
    Dependency missed = createDependency(type, miss.read, miss.write, derivations.size() - 1);
    CycleClass cycleClass = CycleClass.classifyCycle(history, List.of(miss.observation, missed));
    List<Edge> cycle =
        List.of(
            inference.describeEdge(miss.observation, false, null),
            inference.describeEdge(missed, false, path.isEmpty() ? null : derivations.size() - 1));
    return new Anomaly(
        cycleClass.name(),
        cycleClass.adyaClass(),
        Signatures.formatSignature(cycleClass.name(), List.of(EdgeType.WR, type)),
        weakestModel,
        new Proof(cycle, List.of(), derivations));
  }

  /** A scan may visit its rows in any order, and wait for a commit between two of them. */
  private boolean followsObservation(Miss miss) {
    return history.getOperation(miss.observation.toAccess()) < history.getOperation(miss.read);
  }

  /**
   * Returns the orders behind the derived edges of {@code path}, and last the one that it forces.
   */
  private List<Derivation> deriveOrders(Miss miss, List<Dependency> path) {
    List<Derivation> derivations = new ArrayList<>();
    List<Edge> edges = new ArrayList<>();
    for (Dependency edge : path) {
      boolean isDerived = edge.derivedIndex() != NONE;
      edges.add(inference.describeEdge(edge, false, isDerived ? derivations.size() : null));
      if (isDerived) {
        Miss forcing = forcingMisses.get(edge.derivedIndex());
        derivations.add(
            new Derivation(
                history.describeAccess(edge.fromAccess()),
                history.describeAccess(edge.toAccess()),
                history.describeAccess(forcing.read),
                List.of(inference.describeEdge(forcing.observation, false, null))));
      }
    }
    derivations.add(
        new Derivation(
            history.describeAccess(sources[miss.read]),
            history.describeAccess(miss.write),
            null,
            edges));
    return derivations;
  }
}
