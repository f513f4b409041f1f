package isofarm.checker;

import isofarm.checker.graph.Dependency;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import java.util.List;

/** The common name, Adya's class and the weakest violated model of a cycle. */
record CycleClass(String name, String adyaClass, ConsistencyModel weakestViolatedModel) {
  static final String LOST_UPDATE = "lost-update";

  static CycleClass classifyCycle(History history, List<Dependency> cycle) {
    return classifyCycle(history, cycle, List.of());
  }

  /** Classifies {@code cycle}, which also needs the order edges of {@code derivations}. */
  static CycleClass classifyCycle(
      History history, List<Dependency> cycle, List<Derivation> derivations) {
    int typeMask = 0;
    for (Derivation derivation : derivations) {
      for (Edge edge : derivation.path()) {
        typeMask |= edge.type().isOrder() ? 1 << edge.type().ordinal() : 0;
      }
    }
    return classifyEdges(history, cycle, typeMask);
  }

  /** Classifies {@code cycle}, one of whose anti-dependencies holds only with real-time order. */
  static CycleClass classifyTimedCycle(History history, List<Dependency> cycle) {
    return classifyEdges(history, cycle, 1 << EdgeType.REALTIME.ordinal());
  }

  private static CycleClass classifyEdges(History history, List<Dependency> cycle, int orderMask) {
    int typeMask = orderMask;
    int vulnerableCount = 0;
    for (int index = 0; index < cycle.size(); index++) {
      Dependency edge = cycle.get(index);
      typeMask |= 1 << edge.type().ordinal();
      vulnerableCount += edge.isVulnerable() ? 1 : 0;
    }
    CycleClass base = classifyDataEdges(history, cycle, typeMask, vulnerableCount);
    boolean needsSerializability = base.adyaClass.startsWith("G2");
    if (hasType(typeMask, EdgeType.REALTIME)) {
      return base.addOrder(
          "realtime",
          needsSerializability
              ? ConsistencyModel.STRICT_SERIALIZABLE
              : ConsistencyModel.STRONG_SNAPSHOT_ISOLATION);
    } else if (hasType(typeMask, EdgeType.PROCESS)) {
      return base.addOrder(
          "process",
          needsSerializability
              ? ConsistencyModel.STRONG_SESSION_SERIALIZABLE
              : ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION);
    }
    return base;
  }

  private static CycleClass classifyDataEdges(
      History history, List<Dependency> cycle, int typeMask, int vulnerableCount) {
    boolean hasPredicate = hasType(typeMask, EdgeType.PREDICATE_RW);
    if (!hasPredicate && !hasType(typeMask, EdgeType.RW)) {
      return !hasType(typeMask, EdgeType.WR)
          ? new CycleClass("dirty-write", "G0", ConsistencyModel.READ_COMMITTED)
          : new CycleClass("circular-information-flow", "G1c", ConsistencyModel.READ_COMMITTED);
    }
    String singleClass = hasPredicate ? "G-single" : "G-single-item";
    boolean isSingleKey = isSingleKeyConflict(history, cycle);
    ConsistencyModel model = ConsistencyModel.SNAPSHOT_ISOLATION;
    if (isSingleKey && !hasType(typeMask, EdgeType.WR)) {
      // Both transactions write the key, so of two rw edges one is also ww.
      return new CycleClass(LOST_UPDATE, singleClass, model);
    } else if (vulnerableCount <= 1) {
      String rereadName = hasPredicate ? "phantom" : "non-repeatable-read";
      return new CycleClass(isSingleKey ? rereadName : "read-skew", singleClass, model);
    } else if (!hasAdjacentRw(cycle)) {
      return new CycleClass(
          "long-fork", hasPredicate ? "G-nonadjacent" : "G-nonadjacent-item", model);
    }
    return hasPredicate
        ? new CycleClass("phantom-write-skew", "G2", ConsistencyModel.SERIALIZABLE)
        : new CycleClass("write-skew", "G2-item", ConsistencyModel.REPEATABLE_READ);
  }

  private CycleClass addOrder(String order, ConsistencyModel model) {
    String baseName = name.equals("read-skew") ? "stale-read" : name;
    return new CycleClass(baseName + "-" + order, adyaClass + "-" + order, model);
  }

  /** Returns whether the cycle consists of two read or write edges on one key. */
  static boolean isSingleKeyConflict(History history, List<Dependency> cycle) {
    return cycle.size() == 2
        && !cycle.get(0).type().isOrder()
        && !cycle.get(1).type().isOrder()
        && history.getKey(cycle.get(0).fromAccess()) == history.getKey(cycle.get(1).fromAccess());
  }

  /** A write conflict affects the class only among several anti-dependencies. */
  static boolean dependsOnWriteConflicts(History history, List<Dependency> cycle) {
    return cycle.stream().filter(edge -> edge.type().isAntiDependency()).count() > 1
        && !isSingleKeyConflict(history, cycle);
  }

  static boolean hasAdjacentRw(List<Dependency> cycle) {
    for (int index = 0; index < cycle.size(); index++) {
      if (cycle.get(index).isVulnerable() && cycle.get((index + 1) % cycle.size()).isVulnerable()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasType(int typeMask, EdgeType type) {
    return (typeMask & (1 << type.ordinal())) != 0;
  }
}
