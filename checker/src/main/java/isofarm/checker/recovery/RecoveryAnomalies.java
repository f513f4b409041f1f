package isofarm.checker.recovery;

import static isofarm.history.table.History.NONE;
import static java.util.Objects.requireNonNull;

import isofarm.checker.graph.ModelRules;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Proof;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  private final Map<Integer, List<ObservedWrite>> observedWritesByReader = new HashMap<>();

  /** For each transaction with an unknown outcome, the read of it whose transaction ended first. */
  private final Map<Integer, ObservedWrite> firstObservedByWriter = new HashMap<>();

  private final Map<Integer, Anomaly> anomaliesByWriter = new TreeMap<>();

  private RecoveryAnomalies(History history, ConsistencyModel model) {
    this.history = history;
    this.model = model;
    rules = ModelRules.forModel(model);
  }

  /** Returns at most one anomaly for each writer; none if {@code history} has no fault. */
  public static List<Anomaly> findAnomalies(History history, ConsistencyModel model) {
    if (history.getFaults().getFaultCount() == 0) {
      return List.of();
    }
    RecoveryAnomalies finder = new RecoveryAnomalies(history, model);
    finder.indexKeys();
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

  private void indexKeys() {
    BitSet mixedLevelKeys = new BitSet();
    for (int access = 0; access < history.getAccessCount(); access++) {
      if (history.getOwnModel(history.getTransaction(access)) != null) {
        mixedLevelKeys.set(history.getKey(access));
      }
      KeyType type = history.getKeyType(history.getKey(access));
      if (type == KeyType.LIST || type == KeyType.REGISTER) {
        versionsByKey
            .computeIfAbsent(history.getKey(access), key -> new KeyVersions(history, key))
            .addAccess(access);
      }
    }
    versionsByKey.keySet().removeIf(mixedLevelKeys::get);
    versionsByKey.values().removeIf(versions -> !versions.hasUniqueValues());
  }

  private void indexObservedWrites(KeyVersions versions) {
    for (int read : versions.externalReads) {
      for (int write : versions.findObservedWrites(read)) {
        ObservedWrite observed = new ObservedWrite(write, read);
        observedWritesByReader
            .computeIfAbsent(history.getTransaction(read), unused -> new ArrayList<>())
            .add(observed);
        if (history.getOutcome(history.getTransaction(write)) == Outcome.UNKNOWN) {
          firstObservedByWriter.merge(
              history.getTransaction(write),
              observed,
              (first, second) -> getEnd(second.read()) < getEnd(first.read()) ? second : first);
        }
      }
    }
  }

  private void checkKey(KeyVersions versions) {
    for (int read : versions.externalReads) {
      IntSet observedWrites = versions.findObservedWrites(read);
      for (int write : versions.finalWrites) {
        int writer = history.getTransaction(write);
        if (observedWrites.contains(write) || anomaliesByWriter.containsKey(writer)) {
          continue;
        }
        if (firstObservedByWriter.containsKey(writer)
            && missesWrite(versions, read, write, rules.includesRealTimeOrder())) {
          provePartialCommit(write, read)
              .or(() -> proveVanishedWrite(write, read))
              .ifPresent(anomaly -> anomaliesByWriter.put(writer, anomaly));
        }
      }
    }
  }

  private boolean missesWrite(KeyVersions versions, int read, int write, boolean isRealTime) {
    return versions.precedesWrite(read, write, isRealTime)
        && (isRealTime || !versions.isBlindDelete(write));
  }

  private boolean needsRealTimeOrder(int write, int read) {
    return !missesWrite(
        requireNonNull(versionsByKey.get(history.getKey(read))), read, write, false);
  }

  private Optional<Anomaly> provePartialCommit(int write, int read) {
    boolean isPredicate = history.getVerb(read) == Verb.SCAN && history.getValue(read) == NONE;
    boolean isAtomic =
        rules.includesAntiDependency(isPredicate ? EdgeType.PREDICATE_RW : EdgeType.RW);
    return streamObservedWrites(read)
        .filter(other -> history.getTransaction(other.write()) == history.getTransaction(write))
        .filter(other -> isAtomic)
        .findFirst()
        .map(
            other ->
                createAnomaly(
                    history,
                    "partial-commit",
                    findWeakestModel(write, read),
                    write,
                    read,
                    other.write(),
                    other.read()));
  }

  private ConsistencyModel findWeakestModel(int write, int read) {
    if (needsRealTimeOrder(write, read)) {
      return ConsistencyModel.STRONG_SNAPSHOT_ISOLATION;
    }
    return model.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
        ? ConsistencyModel.SNAPSHOT_ISOLATION
        : model;
  }

  private Optional<Anomaly> proveVanishedWrite(int write, int read) {
    return Optional.ofNullable(firstObservedByWriter.get(history.getTransaction(write)))
        .filter(earlier -> rules.includesRealTimeOrder() && getEnd(earlier.read()) < getStart(read))
        .map(
            earlier ->
                createAnomaly(
                    history,
                    "vanished-write",
                    ConsistencyModel.STRONG_SNAPSHOT_ISOLATION,
                    write,
                    read,
                    earlier.write(),
                    earlier.read()));
  }

  private Stream<ObservedWrite> streamObservedWrites(int read) {
    return observedWritesByReader.getOrDefault(history.getTransaction(read), List.of()).stream();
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
