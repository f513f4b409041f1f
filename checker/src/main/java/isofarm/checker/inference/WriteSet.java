package isofarm.checker.inference;

import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.DependencyGraph;
import isofarm.history.proof.EdgeType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Committed writes in no known order that all follow some version. A large set is reached through
 * two chains of relays, over its prefixes and its suffixes, so that a member reaches all the others
 * but not itself.
 */
final class WriteSet {
  private static final int MAXIMUM_DIRECT_EDGE_COUNT = 6;

  private final KeyContext context;
  private final DependencyGraph graph;
  private final IntArrayList writes = new IntArrayList();
  private final IntArrayList writers = new IntArrayList();
  private int firstRelay = NONE;

  WriteSet(KeyContext context) {
    this.context = context;
    graph = context.graph;
  }

  void clearWrites() {
    writes.clear();
    writers.clear();
    firstRelay = NONE;
  }

  /** Adds {@code write} unless its transaction is a member. Transactions must ascend. */
  void addWrite(int write) {
    int writer = context.history.getTransaction(write);
    if (writers.isEmpty() || writers.topInt() != writer) {
      writes.add(write);
      writers.add(writer);
    }
  }

  /** Adds an edge from the transaction of {@code access} to every other member. */
  void addEdges(EdgeType type, int access) {
    int size = writes.size();
    if (size <= MAXIMUM_DIRECT_EDGE_COUNT) {
      for (int index = 0; index < size; index++) {
        context.addEdge(type, access, writes.getInt(index));
      }
      return;
    }
    if (firstRelay == NONE) {
      addRelays();
    }
    int from = context.history.getTransaction(access);
    int found = Arrays.binarySearch(writers.elements(), 0, size, from);
    int before = (found >= 0 ? found : ~found) - 1;
    int after = found >= 0 ? found + 1 : ~found;
    if (before >= 0) {
      graph.addEdge(from, firstRelay + 2 * before, type, access, NONE);
    }
    if (after < size) {
      graph.addEdge(from, firstRelay + 2 * after + 1, type, access, NONE);
    }
  }

  private void addRelays() {
    firstRelay = graph.getVertexCount();
    for (int index = 0; index < writes.size(); index++) {
      int prefixRelay = graph.addRelay();
      int suffixRelay = graph.addRelay();
      if (index > 0) {
        graph.addRelayEdge(prefixRelay, prefixRelay - 2, NONE);
      }
      if (index + 1 < writes.size()) {
        graph.addRelayEdge(suffixRelay, suffixRelay + 2, NONE);
      }
      graph.addRelayEdge(prefixRelay, writers.getInt(index), writes.getInt(index));
      graph.addRelayEdge(suffixRelay, writers.getInt(index), writes.getInt(index));
    }
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }
}
