package isofarm.checker;

import isofarm.checker.graph.Dependency;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import java.util.List;

/** The common name, Adya's class and the weakest violated model of a cycle. */
record CycleClass(String name, String adyaClass, ConsistencyModel weakestViolatedModel) {
  static final String LOST_UPDATE = "lost-update";

  static CycleClass classifyCycle(History history, List<Dependency> cycle) {
    int predicateCount = countEdges(cycle, EdgeType.PREDICATE_RW);
    CycleClass base = classifyDataEdges(history, cycle, predicateCount);
    boolean needsSerializability = base.adyaClass.startsWith("G2");
    if (countEdges(cycle, EdgeType.REALTIME) > 0) {
      return base.addOrder(
          "realtime",
          needsSerializability
              ? ConsistencyModel.STRICT_SERIALIZABLE
              : ConsistencyModel.STRONG_SNAPSHOT_ISOLATION);
    } else if (countEdges(cycle, EdgeType.PROCESS) > 0) {
      return base.addOrder(
          "process",
          needsSerializability
              ? ConsistencyModel.STRONG_SESSION_SERIALIZABLE
              : ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION);
    }
    return base;
  }

  private static CycleClass classifyDataEdges(
      History history, List<Dependency> cycle, int predicateCount) {
    int rwCount = countEdges(cycle, EdgeType.RW) + predicateCount;
    if (rwCount == 0) {
      return countEdges(cycle, EdgeType.WR) == 0
          ? new CycleClass("dirty-write", "G0", ConsistencyModel.READ_COMMITTED)
          : new CycleClass("circular-information-flow", "G1c", ConsistencyModel.READ_COMMITTED);
    }
    boolean hasPredicate = predicateCount > 0;
    String singleClass = hasPredicate ? "G-single" : "G-single-item";
    boolean isSingleKey = isSingleKeyConflict(history, cycle);
    ConsistencyModel model = ConsistencyModel.SNAPSHOT_ISOLATION;
    if (isSingleKey && countEdges(cycle, EdgeType.WR) == 0) {
      // Both transactions write the key, so of two rw edges one is also ww.
      return new CycleClass(LOST_UPDATE, singleClass, model);
    } else if (countVulnerableEdges(cycle) <= 1) {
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
    String baseName = adyaClass.startsWith("G-single") ? "stale-read" : name;
    return new CycleClass(baseName + "-" + order, adyaClass + "-" + order, model);
  }

  /** Returns whether the cycle consists of two read or write edges on one key. */
  static boolean isSingleKeyConflict(History history, List<Dependency> cycle) {
    return cycle.size() == 2
        && !cycle.get(0).type().isOrder()
        && !cycle.get(1).type().isOrder()
        && history.getKey(cycle.get(0).fromAccess()) == history.getKey(cycle.get(1).fromAccess());
  }

  static boolean hasAdjacentRw(List<Dependency> cycle) {
    for (int index = 0; index < cycle.size(); index++) {
      if (cycle.get(index).isVulnerable() && cycle.get((index + 1) % cycle.size()).isVulnerable()) {
        return true;
      }
    }
    return false;
  }

  private static int countVulnerableEdges(List<Dependency> cycle) {
    int count = 0;
    for (Dependency edge : cycle) {
      count += edge.isVulnerable() ? 1 : 0;
    }
    return count;
  }

  private static int countEdges(List<Dependency> cycle, EdgeType type) {
    int count = 0;
    for (Dependency edge : cycle) {
      count += edge.type() == type ? 1 : 0;
    }
    return count;
  }
}
