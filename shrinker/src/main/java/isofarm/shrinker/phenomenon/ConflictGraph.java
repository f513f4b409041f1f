package isofarm.shrinker.phenomenon;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The dependencies of committed transactions. Unlike the checker, it assumes that writes which are
 * not concurrent take effect in real-time order, so a cycle needs no read that proves that order.
 */
public final class ConflictGraph {
  /** The two accesses of one edge, by the identifiers of its source and its destination. */
  private final Map<Integer, Map<Integer, List<Access>>> edges = new TreeMap<>();

  /** The sources of edges against the commit order. Every cycle contains one. */
  private final Set<Integer> backEdgeSources = new TreeSet<>();

  ConflictGraph(Trace trace) {
    for (KeyHistory history : trace.listKeyHistories()) {
      history.getReads().forEach(read -> addReadEdges(history, read));
      for (Access earlier : history.getWrites()) {
        history.getWrites().stream()
            .filter(later -> later.isCommitted() && !later.sharesTransaction(earlier))
            .filter(later -> !earlier.mayFollow(later))
            .findFirst()
            .ifPresent(later -> addEdge(earlier, later));
      }
    }
  }

  private void addReadEdges(KeyHistory history, Access read) {
    history.listObservedWrites(read).forEach(write -> addEdge(write, read));
    List<Access> sources = history.listSources(read);
    for (int index = 1; index < sources.size(); index++) {
      addEdge(sources.get(index - 1), sources.get(index));
    }
    for (Access write : history.getWrites()) {
      if (history.missesWrite(read, write)) {
        addEdge(read, write);
      }
    }
  }

  private void addEdge(Access from, Access to) {
    if (from.isCommitted() && to.isCommitted() && !from.sharesTransaction(to)) {
      edges
          .computeIfAbsent(from.transaction().id(), unusedId -> new TreeMap<>())
          .putIfAbsent(to.transaction().id(), List.of(from, to));
      if (to.commitIndex() < from.commitIndex()) {
        backEdgeSources.add(from.transaction().id());
      }
    }
  }

  /** Returns the two accesses of each edge of a shortest cycle. */
  Optional<List<Access>> findShortestCycle() {
    return backEdgeSources.stream()
        .flatMap(id -> findCycle(id).stream())
        .min(Comparator.comparingInt(List::size));
  }

  public static long countAntiDependencies(List<Access> cycle) {
    return IntStream.range(0, cycle.size() / 2)
        .filter(edge -> cycle.get(2 * edge).verb().isRead())
        .count();
  }

  private Optional<List<Access>> findCycle(int startId) {
    Set<Integer> visitedIds = new HashSet<>();
    Queue<List<Access>> paths = new ArrayDeque<>(List.of(List.of()));
    while (!paths.isEmpty()) {
      List<Access> path = paths.remove();
      int lastId = path.isEmpty() ? startId : path.get(path.size() - 1).transaction().id();
      if (lastId == startId && !path.isEmpty()) {
        return Optional.of(path);
      }
      edges
          .getOrDefault(lastId, Map.of())
          .forEach(
              (nextId, edge) -> {
                if (visitedIds.add(nextId)) {
                  List<Access> extended = new ArrayList<>(path);
                  extended.addAll(edge);
                  paths.add(extended);
                }
              });
    }
    return Optional.empty();
  }
}
