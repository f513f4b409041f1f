package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Proof;
import isofarm.history.proof.Signatures;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Verifies that the edges of a proof form a cycle of the stated class that a model forbids. */
final class CycleVerifier {
  private final List<Edge> cycle;
  private final List<EdgeType> types;

  /** The types of the cycle and of its derivations. */
  private final List<EdgeType> proofTypes;

  /** Whether the proof claims only the models with real-time order. */
  private final boolean isRealTime;

  private final boolean hasPredicate;
  private final int rwCount;
  private final boolean isSingleKey;

  CycleVerifier(Anomaly anomaly) {
    Proof proof = anomaly.proof();
    isRealTime = anomaly.anomaly().endsWith("-realtime");
    cycle = proof.cycle();
    proofTypes = proof.listEdges().stream().map(Edge::type).toList();
    types = cycle.stream().map(Edge::type).toList();
    hasPredicate = types.contains(EdgeType.PREDICATE_RW);
    rwCount =
        Collections.frequency(types, EdgeType.RW)
            + Collections.frequency(types, EdgeType.PREDICATE_RW);
    isSingleKey =
        cycle.size() == 2
            && cycle.get(0).key() != null
            && Objects.equals(cycle.get(0).key(), cycle.get(1).key());
  }

  void verifyCycle(KeyIndex keys, ConsistencyModel model, Anomaly anomaly) {
    require(anomaly.proof().observations().isEmpty(), "a cycle cites operations outside its edges");
    require(
        cycle.size() >= 2 && cycle.stream().map(Edge::from).distinct().count() == cycle.size(),
        "a cycle needs at least 2 transactions, each of them once");

    for (int index = 0; index < cycle.size(); index++) {
      require(
          cycle.get(index).to() == cycle.get((index + 1) % cycle.size()).from(),
          "edge " + index + " does not end where the next one starts");
      EdgeVerifier.verifyEdge(keys, cycle.get(index), anomaly.proof().derivations(), isRealTime);
      EdgeVerifier.verifyConflictCitation(
          keys.getHistory(), cycle.get(index), rwCount > 1 && !isSingleKey);
    }
    require(anomaly.adyaClass().equals(getAdyaClass()), "the cycle's class is " + getAdyaClass());
    require(anomaly.anomaly().equals(getName()), "the cycle's name is " + getName());
    require(
        anomaly.signature().equals(Signatures.formatSignature(anomaly.anomaly(), types)),
        "the signature does not match the cycle");
    for (ConsistencyModel each : List.of(model, anomaly.weakestViolatedModel())) {
      require(
          !isRealTime || each.implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION),
          each + " allows the cycle");
      require(
          isForbidden(each, types, isG2())
              || new VisibilityVerifier(keys.getHistory(), each).forbidsCycle(cycle),
          each + " allows the cycle");
    }
    if (!model.promisesOnlyAtomicVisibility()) {
      LevelVerifier.verifyEdges(keys.getHistory(), cycle, model, isG2());
    }
  }

  static boolean isVulnerable(Edge edge) {
    return edge.type().isAntiDependency() && !edge.citesWriteConflict();
  }

  private boolean isGSingle() {
    return isLostUpdate() || cycle.stream().filter(CycleVerifier::isVulnerable).count() <= 1;
  }

  /** Two rw edges on one key join two writers of that key, so one of the edges is also ww. */
  private boolean isLostUpdate() {
    return isSingleKey && rwCount > 0 && !types.contains(EdgeType.WR);
  }

  private boolean isG2() {
    return !isLostUpdate()
        && hasAdjacentPair(cycle.stream().map(CycleVerifier::isVulnerable).toList());
  }

  /** Returns whether two cyclically adjacent members of {@code flags} are true. */
  static boolean hasAdjacentPair(List<Boolean> flags) {
    return IntStream.range(0, flags.size())
        .anyMatch(index -> flags.get(index) && flags.get((index + 1) % flags.size()));
  }

  private String getOrderSuffix() {
    if (isRealTime || proofTypes.contains(EdgeType.REALTIME)) {
      return "-realtime";
    }
    return proofTypes.contains(EdgeType.PROCESS) ? "-process" : "";
  }

  private String getAdyaClass() {
    if (rwCount == 0) {
      return (types.contains(EdgeType.WR) ? "G1c" : "G0") + getOrderSuffix();
    }
    String nonAdjacent = isGSingle() ? "G-single" : "G-nonadjacent";
    return (isG2() ? "G2" : nonAdjacent) + (hasPredicate ? "" : "-item") + getOrderSuffix();
  }

  private String getName() {
    String name;
    if (rwCount == 0) {
      name = types.contains(EdgeType.WR) ? "circular-information-flow" : "dirty-write";
    } else if (isLostUpdate()) {
      name = "lost-update";
    } else if (!isGSingle()) {
      name = isG2() ? (hasPredicate ? "phantom-write-skew" : "write-skew") : "long-fork";
    } else if (isSingleKey) {
      name = hasPredicate ? "phantom" : "non-repeatable-read";
    } else {
      name = getOrderSuffix().isEmpty() ? "read-skew" : "stale-read";
    }
    return name + getOrderSuffix();
  }

  /** Returns whether {@code model} forbids a cycle with edges of {@code types}. */
  static boolean isForbidden(ConsistencyModel model, List<EdgeType> types, boolean isG2) {
    boolean needsRealTime = types.contains(EdgeType.REALTIME);
    boolean needsOrder = needsRealTime || types.contains(EdgeType.PROCESS);
    return switch (model) {
      case READ_COMMITTED, MONOTONIC_ATOMIC_VIEW, READ_ATOMIC ->
          !needsOrder && types.stream().noneMatch(EdgeType::isAntiDependency);
      case REPEATABLE_READ -> !needsOrder && !types.contains(EdgeType.PREDICATE_RW);
      case SNAPSHOT_ISOLATION -> !needsOrder && !isG2;
      case SERIALIZABLE -> !needsOrder;
      case STRONG_SESSION_SNAPSHOT_ISOLATION -> !needsRealTime && !isG2;
      case STRONG_SESSION_SERIALIZABLE -> !needsRealTime;
      case STRONG_SNAPSHOT_ISOLATION -> !isG2;
      case STRICT_SERIALIZABLE -> true;
    };
  }
}
