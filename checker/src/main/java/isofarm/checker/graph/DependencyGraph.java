package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import isofarm.history.proof.EdgeType;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A multigraph in adjacency lists. The first vertices are the transactions. The others are relays,
 * which encode an edge from each of m vertices to each of n vertices in O(m + n) edges: a typed
 * edge enters a relay, and untyped edges lead on to other relays and to transactions.
 */
public final class DependencyGraph {
  static final int RELAY_BIT = 1 << 6;

  private static final int WRITE_CONFLICT_BIT = 1 << 7;
  private static final EdgeType[] TYPES = EdgeType.values();
  private static final int TARGET = 0;
  private static final int NEXT = 1;
  private static final int FROM_ACCESS = 2;
  private static final int TO_ACCESS = 3;
  private static final int FIELD_COUNT = 4;

  private final int transactionCount;
  private int[] firstEdges;
  private int vertexCount;
  private final BitSet updatingReads = new BitSet();
  private int[] fields;
  private byte[] typeBits;
  private int edgeCount;
  private int relayEdgeCount;

  /** The number of edges that forced version orders give. They are the last ones. */
  private int derivedEdgeCount;

  public DependencyGraph(int transactionCount, int expectedEdgeCount) {
    this.transactionCount = transactionCount;
    vertexCount = transactionCount;
    firstEdges = new int[transactionCount];
    Arrays.fill(firstEdges, NONE);
    fields = new int[expectedEdgeCount * FIELD_COUNT];
    typeBits = new byte[expectedEdgeCount];
  }

  /** Returns the bit mask of {@code types}. */
  public static int createMask(EdgeType... types) {
    int mask = 0;
    for (EdgeType type : types) {
      mask |= 1 << type.ordinal();
    }
    return mask;
  }

  /** Declares that the transaction of {@code read} writes its key. Call it before adding edges. */
  public void markUpdatingRead(int read) {
    updatingReads.set(read);
  }

  public boolean isUpdatingRead(int read) {
    return updatingReads.get(read);
  }

  public int addRelay() {
    firstEdges = IntArrays.grow(firstEdges, vertexCount + 1);
    firstEdges[vertexCount] = NONE;
    return vertexCount++;
  }

  /** Adds an edge from a transaction to another transaction or to a relay. Ignores a self-loop. */
  public void addEdge(int from, int to, EdgeType type, int fromAccess, int toAccess) {
    if (from != to) {
      int flag = type.isAntiDependency() && updatingReads.get(fromAccess) ? WRITE_CONFLICT_BIT : 0;
      appendEdge(from, to, 1 << type.ordinal() | flag, fromAccess, toAccess);
    }
  }

  /** Adds an edge between two distinct transactions that a forced version order gives. */
  public void addDerivedEdge(int from, int to, EdgeType type, int fromAccess, int toAccess) {
    addEdge(from, to, type, fromAccess, toAccess);
    derivedEdgeCount++;
  }

  public void removeDerivedEdges() {
    edgeCount -= derivedEdgeCount;
    derivedEdgeCount = 0;
    for (int vertex = 0; vertex < transactionCount; vertex++) {
      while (firstEdges[vertex] >= edgeCount) {
        firstEdges[vertex] = getNextEdge(firstEdges[vertex]);
      }
    }
  }

  /** Returns the index of {@code edge} among the derived edges, or {@code NONE}. */
  public int getDerivedIndex(int edge) {
    return Math.max(NONE, edge - (edgeCount - derivedEdgeCount));
  }

  public int getEdgeCount() {
    return edgeCount;
  }

  public void addRelayEdge(int relay, int to, int toAccess) {
    appendEdge(relay, to, RELAY_BIT, NONE, toAccess);
    relayEdgeCount++;
  }

  int getRelayEdgeCount() {
    return relayEdgeCount;
  }

  private void appendEdge(int from, int to, int typeBit, int fromAccess, int toAccess) {
    int offset = edgeCount * FIELD_COUNT;
    if (edgeCount == typeBits.length) {
      typeBits = ByteArrays.grow(typeBits, edgeCount + 1);
      fields = Arrays.copyOf(fields, typeBits.length * FIELD_COUNT);
    }
    fields[offset + TARGET] = to;
    fields[offset + NEXT] = firstEdges[from];
    firstEdges[from] = edgeCount;
    fields[offset + FROM_ACCESS] = fromAccess;
    fields[offset + TO_ACCESS] = toAccess;
    typeBits[edgeCount++] = (byte) typeBit;
  }

  public int getVertexCount() {
    return vertexCount;
  }

  public boolean isRelay(int vertex) {
    return vertex >= transactionCount;
  }

  /** Returns the most recently added edge that leaves {@code vertex}, or {@code NONE}. */
  public int getFirstEdge(int vertex) {
    return firstEdges[vertex];
  }

  public int getNextEdge(int edge) {
    return fields[edge * FIELD_COUNT + NEXT];
  }

  public int getTarget(int edge) {
    return fields[edge * FIELD_COUNT + TARGET];
  }

  int getTypeBit(int edge) {
    return typeBits[edge] & (WRITE_CONFLICT_BIT - 1);
  }

  boolean isWriteConflict(int edge) {
    return (typeBits[edge] & WRITE_CONFLICT_BIT) != 0;
  }

  /** Returns the type of an edge that leaves a transaction. */
  public EdgeType getType(int edge) {
    return TYPES[Integer.numberOfTrailingZeros(typeBits[edge])];
  }

  /** Returns the dependency along a path whose inner vertices are relays. */
  public Dependency describePath(int from, int firstEdge, int lastEdge) {
    return new Dependency(
        from,
        getTarget(lastEdge),
        getType(firstEdge),
        fields[firstEdge * FIELD_COUNT + FROM_ACCESS],
        fields[lastEdge * FIELD_COUNT + TO_ACCESS],
        isWriteConflict(firstEdge),
        getDerivedIndex(firstEdge));
  }
}
