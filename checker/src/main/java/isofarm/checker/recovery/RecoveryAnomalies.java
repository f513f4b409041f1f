package isofarm.checker.recovery;

import static java.util.Objects.requireNonNull;

import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.KeyAccesses;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Proof;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds reads that miss a write of an interrupted commit which another read has shown. No proof
 * assumes that a transaction with an unknown outcome committed: if it did not, the cited read of
 * its write is an aborted read.
 */
public final class RecoveryAnomalies {
  /** A write, and a read that returned it. */
  private record ObservedWrite(int write, int read) {}

  private final History history;
  private final ConsistencyModel model;
  private final ModelRules rules;
  private final Map<Integer, KeyVersions> versionsByKey = new TreeMap<>();

  /** By reader, and then by writer with an unknown outcome. */
  private final Map<Integer, Map<Integer, ObservedWrite>> observedWritesByReader = new HashMap<>();

  /**
   * For each transaction with an unknown outcome, the read of it whose transaction ended first, of
   * those that have real-time order.
   */
  private final Map<Integer, ObservedWrite> firstObservedByWriter = new HashMap<>();

  private final BitSet observedWriters = new BitSet();
  private final Map<Integer, Anomaly> anomaliesByWriter = new TreeMap<>();

  private RecoveryAnomalies(History history, ConsistencyModel model) {
    this.history = history;
    this.model = model;
    rules = ModelRules.forModel(model);
  }

  /** Returns at most one anomaly for each writer with an unknown outcome. */
  public static List<Anomaly> findAnomalies(
      History history, KeyAccesses keys, ConsistencyModel model) {

    RecoveryAnomalies finder = new RecoveryAnomalies(history, model);
    finder.indexKeys(keys);
    finder.versionsByKey.values().forEach(finder::indexObservedWrites);
    finder.versionsByKey.values().forEach(finder::checkKey);
    return List.copyOf(finder.anomaliesByWriter.values());
  }

  /** Returns {@code anomalies} without the order cycles through the read of a lost commit. */
  public static List<Anomaly> removeExplainedCycles(List<Anomaly> anomalies) {
    Set<Long> readers =
        anomalies.stream()
            .filter(anomaly -> anomaly.anomaly().equals("lost-commit"))
            .map(anomaly -> anomaly.proof().observations().get(1).transaction())
            .collect(Collectors.toSet());
    return anomalies.stream()
        .filter(
            anomaly ->
                anomaly.isConfirmable()
                    || anomaly.proof().cycle().stream()
                        .noneMatch(
                            edge ->
                                edge.type().isAntiDependency() && readers.contains(edge.from())))
        .toList();
  }

  private void indexKeys(KeyAccesses keys) {
    // A transaction that did not commit has only writes.
    for (int access = 0; rules.rwMask() != 0 && access < history.getAccessCount(); access++) {
      if (history.getOutcome(history.getTransaction(access)) != Outcome.UNKNOWN) {
        continue;
      }
      KeyType type = history.getKeyType(history.getKey(access));
      if (type == KeyType.LIST || type == KeyType.REGISTER) {
        versionsByKey.computeIfAbsent(
            history.getKey(access), key -> new KeyVersions(history, keys, key));
      }
    }
    versionsByKey.values().removeIf(versions -> !versions.hasUniqueValues());
  }

  private void indexObservedWrites(KeyVersions versions) {
    for (int read : versions.externalReads) {
      for (int write : versions.findObservedWrites(read)) {
        ObservedWrite observed = new ObservedWrite(write, read);
        observedWritesByReader
            .computeIfAbsent(history.getTransaction(read), unused -> new HashMap<>())
            .putIfAbsent(history.getTransaction(write), observed);
        observedWriters.set(history.getTransaction(write));
        if (history.isOrdered(history.getTransaction(read))) {
          firstObservedByWriter.merge(
              history.getTransaction(write),
              observed,
              (first, second) -> getEnd(second.read()) < getEnd(first.read()) ? second : first);
        }
      }
    }
  }

  private void checkKey(KeyVersions versions) {
    versions.unknownWrites.keySet().removeIf(writer -> !observedWriters.get(writer));
    if (versions.unknownWrites.isEmpty()) {
      return;
    }
    for (int read : versions.externalReads) {
      provePartialCommits(versions, read);
    }
    if (rules.includesRealTimeOrder()) {
      proveVanishedWrites(versions);
    }
  }

  private boolean needsRealTimeOrder(int write, int read) {
    return !requireNonNull(versionsByKey.get(history.getKey(read)))
        .precedesWrite(read, write, false);
  }

  private void provePartialCommits(KeyVersions versions, int read) {
    Map<Integer, ObservedWrite> observedByWriter =
        observedWritesByReader.get(history.getTransaction(read));
    if (observedByWriter == null) {
      return;
    }
    ConsistencyModel own = history.getOwnModel(history.getTransaction(read));
    ModelRules promised = own == null ? rules : ModelRules.forModel(model.findCommonModel(own));
    if (!promised.includesAntiDependency(
            promised.isPredicateRead(history, read) ? EdgeType.PREDICATE_RW : EdgeType.RW)
        || (own != null && !own.implies(ConsistencyModel.SNAPSHOT_ISOLATION))) {
      return;
    }
    IntSet observedWrites = versions.findObservedWrites(read);
    Set<Integer> writers =
        observedByWriter.size() < versions.unknownWrites.size()
            ? observedByWriter.keySet()
            : versions.unknownWrites.keySet();
    for (int writer : writers) {
      Integer write = versions.unknownWrites.get(writer);
      ObservedWrite other = observedByWriter.get(writer);
      // Two reads of one key are a changed-reread.
      if (write == null
          || other == null
          || history.getKey(other.read()) == history.getKey(read)
          || observedWrites.contains(write.intValue())) {
        continue;
      }
      if (versions.precedesWrite(read, write, promised.includesRealTimeOrder())) {
        addAnomaly("partial-commit", findWeakestModel(write, read), write, read, other);
      } else if (history.getValue(write) != History.NONE
          && versions.observesWriterOf(
              read, requireNonNull(versionsByKey.get(history.getKey(other.read()))))) {
        // Two transactions wrote both keys, so in either order the reader misses the later one.
        addAnomaly("partial-commit", findUnorderedModel(), write, read, other);
      }
    }
  }

  private void addAnomaly(
      String name, ConsistencyModel weakest, int write, int read, ObservedWrite witness) {
    anomaliesByWriter.computeIfAbsent(
        history.getTransaction(write),
        unused ->
            createAnomaly(history, name, weakest, write, read, witness.write(), witness.read()));
  }

  private ConsistencyModel findWeakestModel(int write, int read) {
    return needsRealTimeOrder(write, read)
        ? ConsistencyModel.STRONG_SNAPSHOT_ISOLATION
        : findUnorderedModel();
  }

  private ConsistencyModel findUnorderedModel() {
    return model.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
        ? ConsistencyModel.SNAPSHOT_ISOLATION
        : model;
  }

  /** Visits the reads by their start, each with the writes that had been observed by then. */
  private void proveVanishedWrites(KeyVersions versions) {
    Queue<Integer> pendingWrites =
        new PriorityQueue<>(
            Comparator.comparingInt(write -> getEnd(getFirstObservation(write).read())));
    versions.unknownWrites.values().stream()
        .filter(write -> firstObservedByWriter.containsKey(history.getTransaction(write)))
        .forEach(pendingWrites::add);
    // Of a register's writes, the one that began last follows the most versions.
    NavigableSet<Integer> visibleValues =
        new TreeSet<>(
            Comparator.comparingInt(this::getStart)
                .thenComparing(Comparator.naturalOrder())
                .reversed());
    NavigableSet<Integer> visibleDeletes = new TreeSet<>(visibleValues.comparator());
    IntArrayList reads = new IntArrayList(versions.externalReads);
    reads.removeIf(read -> !history.isOrdered(history.getTransaction(read)));
    reads.sort((int first, int second) -> Integer.compare(getStart(first), getStart(second)));
    for (int read : reads) {
      while (!pendingWrites.isEmpty()
          && getEnd(getFirstObservation(pendingWrites.element()).read()) < getStart(read)) {
        int write = pendingWrites.remove();
        (history.getValue(write) == History.NONE ? visibleDeletes : visibleValues).add(write);
      }
      IntSet observedWrites = versions.findObservedWrites(read);
      for (Set<Integer> writes : List.of(visibleValues, visibleDeletes)) {
        for (Iterator<Integer> remaining = writes.iterator(); remaining.hasNext(); ) {
          int write = remaining.next();
          if (observedWrites.contains(write)) {
            continue;
          }
          if (!versions.precedesWrite(read, write, true)) {
            break;
          }
          addAnomaly(
              "vanished-write",
              ConsistencyModel.STRONG_SNAPSHOT_ISOLATION,
              write,
              read,
              getFirstObservation(write));
          remaining.remove();
        }
      }
    }
  }

  private ObservedWrite getFirstObservation(int write) {
    return requireNonNull(firstObservedByWriter.get(history.getTransaction(write)));
  }

  private int getStart(int access) {
    return history.getStartPosition(history.getTransaction(access));
  }

  private int getEnd(int access) {
    return history.getEndPosition(history.getTransaction(access));
  }

  public static Anomaly createAnomaly(
      History history, String name, ConsistencyModel violatedModel, int... accesses) {
    return new Anomaly(
        name,
        "recovery",
        name,
        violatedModel,
        new Proof(List.of(), Arrays.stream(accesses).mapToObj(history::describeAccess).toList()));
  }
}
