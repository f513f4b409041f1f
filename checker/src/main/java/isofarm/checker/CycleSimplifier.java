package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.Dependency;
import isofarm.checker.graph.DependencyGraph;
import isofarm.checker.inference.Inference;
import isofarm.history.proof.EdgeType;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a closed walk to a simple cycle with few transactions, so that an anomaly has the same
 * signature in a long history and in its minimal case. A walk without adjacent anti-dependencies
 * never gains any.
 */
final class CycleSimplifier {
  /** How many edges of a transaction are examined for a parallel edge. */
  private static final int MAXIMUM_PARALLEL_EDGE_STEPS = 128;

  private final History history;
  private final Inference inference;
  private final DependencyGraph graph;

  CycleSimplifier(History history, Inference inference) {
    this.history = history;
    this.inference = inference;
    graph = inference.getGraph();
  }

  List<Dependency> simplifyWalk(List<Dependency> walk) {
    List<Dependency> cycle = walk;
    if (cycle.size() > 3) {
      cycle = extractSimpleCycle(cycle);
    }
    if (cycle.size() > 2 && mayMergeEdges(cycle)) {
      cycle = mergeEdges(cycle);
    }
    if (CycleClass.isSingleKeyConflict(history, cycle)) {
      return cycle;
    }
    List<Dependency> preferred = new ArrayList<>(cycle.size());
    for (Dependency edge : cycle) {
      preferred.add(findPreferredEdge(edge));
    }
    return preferred;
  }

  /**
   * Cuts the walk at its first repeated vertex until none is left. If the inner loop has adjacent
   * anti-dependencies at that vertex and the walk has none, then the outer loop has none.
   */
  private static List<Dependency> extractSimpleCycle(List<Dependency> walk) {
    boolean hasAdjacentRw = CycleClass.hasAdjacentRw(walk);
    List<Dependency> path = new ArrayList<>();
    Int2IntOpenHashMap indexOfVertex = new Int2IntOpenHashMap(walk.size());
    for (Dependency edge : walk) {
      indexOfVertex.put(edge.from(), path.size());
      path.add(edge);
      if (indexOfVertex.containsKey(edge.to())) {
        List<Dependency> loop = path.subList(indexOfVertex.get(edge.to()), path.size());
        if (hasAdjacentRw || !CycleClass.hasAdjacentRw(loop)) {
          return loop;
        }
        loop.forEach(removed -> indexOfVertex.remove(removed.from()));
        loop.clear();
      }
    }
    throw new IllegalStateException("the walk is not closed: " + walk);
  }

  /** Every merge needs a ww edge or an order edge. */
  private static boolean mayMergeEdges(List<Dependency> cycle) {
    for (Dependency edge : cycle) {
      if (edge.type() == EdgeType.WW || edge.type().isOrder()) {
        return true;
      }
    }
    return false;
  }

  /** Bypasses the transactions that only pass on an order which their neighbors prove directly. */
  private List<Dependency> mergeEdges(List<Dependency> cycle) {
    boolean mayJoinRw = CycleClass.hasAdjacentRw(cycle);
    List<Dependency> edges = cycle;
    // A round cannot merge across its start, so the second round starts one edge later.
    for (int round = 0; round < 2; round++) {
      List<Dependency> merged = new ArrayList<>();
      Int2IntOpenHashMap indexOfKey = new Int2IntOpenHashMap(edges.size());
      for (int index = 1; index <= edges.size(); index++) {
        Dependency edge = edges.get(index % edges.size());
        Dependency following =
            index < edges.size() || merged.isEmpty()
                ? edges.get((index + 1) % edges.size())
                : merged.get(0);
        boolean mayEndInRw = mayJoinRw || !following.isVulnerable();
        edge = joinChord(merged, indexOfKey, edge, mayEndInRw);
        while (!merged.isEmpty()) {
          Dependency joined = joinEdges(merged.get(merged.size() - 1), edge, mayEndInRw);
          if (joined == null) {
            break;
          }
          merged.remove(merged.size() - 1);
          edge = joined;
        }
        merged.add(edge);
      }
      edges = merged;
    }
    return edges;
  }

  /**
   * Joins {@code edge} to an earlier edge of {@code path} on the same list, if their order is
   * proved, and removes that edge and all later ones. A cycle's length is thereby bounded by its
   * lists and not by their elements.
   */
  private Dependency joinChord(
      List<Dependency> path, Int2IntOpenHashMap indexOfKey, Dependency edge, boolean mayEndInRw) {
    if (edge.type().isOrder()) {
      return edge;
    }
    int key = history.getKey(edge.fromAccess());
    int first = indexOfKey.getOrDefault(key, Integer.MAX_VALUE);
    Dependency joined = first < path.size() ? joinEdges(path.get(first), edge, mayEndInRw) : null;
    if (joined == null) {
      indexOfKey.put(key, path.size());
      return edge;
    }
    path.subList(first, path.size()).clear();
    return joined;
  }

  private @Nullable Dependency joinEdges(Dependency first, Dependency second, boolean mayEndInRw) {
    EdgeType type;
    if (first.from() == second.to()) {
      return null;
    } else if (first.type().isOrder() && second.type().isOrder()) {
      type = first.type() == second.type() ? first.type() : EdgeType.REALTIME;
      if (type == EdgeType.REALTIME
          && history.getEndPosition(first.from()) >= history.getStartPosition(second.to())) {
        return null;
      }
    } else if (first.type() == EdgeType.WW && second.type() == EdgeType.WR) {
      type = EdgeType.WR;
    } else if (second.type() == EdgeType.WW
        && (first.type() == EdgeType.WW
            || first.isWriteConflict()
            || (first.isVulnerable() && mayEndInRw))) {
      type = first.type();
    } else {
      return null;
    }
    Dependency joined =
        new Dependency(
            first.from(),
            second.to(),
            type,
            first.fromAccess(),
            second.toAccess(),
            first.isWriteConflict(),
            NONE);
    return type.isOrder() || inference.isProvedByVersionOrder(joined) ? joined : null;
  }

  /**
   * Replaces an anti-dependency or an order edge by a parallel edge that weaker models also forbid.
   */
  private Dependency findPreferredEdge(Dependency dependency) {
    if (dependency.type() == EdgeType.WW || dependency.type() == EdgeType.WR) {
      return dependency;
    }
    Dependency best = dependency;
    int edge = graph.getFirstEdge(dependency.from());
    for (int step = 0; edge != NONE && step < MAXIMUM_PARALLEL_EDGE_STEPS; step++) {
      if (graph.getTarget(edge) == dependency.to()
          && graph.getDerivedIndex(edge) == NONE
          && !graph.getType(edge).isOrder()) {
        Dependency parallel = graph.describePath(dependency.from(), edge, edge);
        best = rankEdge(parallel) < rankEdge(best) ? parallel : best;
      }
      edge = graph.getNextEdge(edge);
    }
    return best;
  }

  /** A wr edge ranks first because it needs no witness. */
  private static int rankEdge(Dependency edge) {
    return switch (edge.type()) {
      case WR -> 0;
      case WW -> 1;
      case RW -> edge.isWriteConflict() ? 2 : 3;
      case PREDICATE_RW, PROCESS, REALTIME -> 3;
    };
  }
}
