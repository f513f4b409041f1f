package isofarm.checker.graph;

import static isofarm.history.table.History.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The strongly connected components of a {@link Subgraph} that contain a cycle, by an iterative
 * form of the path-based algorithm (Gabow, 2000).
 */
final class Components {
  private static final int UNVISITED = 0;
  private static final int ACYCLIC = -1;

  private final Subgraph subgraph;
  private final BitSet vertices;

  /** Per state: its 1-based index in {@code openStates} while open, then a negative label. */
  private final int[] labels;

  private final BitSet cyclicVertices = new BitSet();
  private final List<int[]> components = new ArrayList<>();
  private final IntArrayList openStates = new IntArrayList();
  private final IntArrayList boundaries = new IntArrayList();
  private final IntArrayList pathStates = new IntArrayList();
  private final IntArrayList pathEdges = new IntArrayList();

  /** Finds the components of the part of {@code subgraph} that {@code vertices} induce. */
  Components(Subgraph subgraph, BitSet vertices) {
    this.subgraph = subgraph;
    this.vertices = vertices;
    labels = new int[2 * vertices.length()];
    // Most edges lead to later transactions, so descending roots keep the path short. A cycle of
    // the product graph has no adjacent rw edges, so it contains an even state.
    for (int vertex = vertices.length() - 1;
        vertex >= 0;
        vertex = vertices.previousSetBit(vertex - 1)) {
      if (labels[2 * vertex] == UNVISITED) {
        visitStates(2 * vertex);
      }
    }
  }

  Subgraph getSubgraph() {
    return subgraph;
  }

  /** Returns the vertices of all components. */
  BitSet getCyclicVertices() {
    return cyclicVertices;
  }

  /** Returns the states of each component. */
  List<int[]> listComponents() {
    return components;
  }

  boolean areConnected(int memberState, int otherState) {
    return otherState < labels.length && labels[memberState] == labels[otherState];
  }

  private void visitStates(int root) {
    openState(root);
    while (!pathStates.isEmpty()) {
      int state = pathStates.topInt();
      int edge = pathEdges.popInt();
      int unvisited = NONE;
      for (; edge != NONE && unvisited == NONE; edge = subgraph.graph().getNextEdge(edge)) {
        int next = subgraph.followEdge(state, edge);
        if (next == NONE || !vertices.get(next >> 1)) {
          continue;
        }
        if (labels[next] == UNVISITED) {
          unvisited = next;
        }
        while (labels[next] > 0 && boundaries.topInt() > labels[next]) {
          boundaries.popInt();
        }
      }
      if (unvisited == NONE) {
        closeState(pathStates.popInt());
      } else {
        pathEdges.push(edge);
        openState(unvisited);
      }
    }
  }

  private void openState(int state) {
    openStates.push(state);
    labels[state] = openStates.size();
    boundaries.push(labels[state]);
    pathStates.push(state);
    pathEdges.push(subgraph.getFirstEdge(state));
  }

  private void closeState(int state) {
    if (boundaries.topInt() != labels[state]) {
      return;
    }
    int start = boundaries.popInt() - 1;
    int label = ACYCLIC;
    if (openStates.size() - start > 1) {
      int[] states = Arrays.copyOfRange(openStates.elements(), start, openStates.size());
      for (int member : states) {
        cyclicVertices.set(member >> 1);
      }
      components.add(states);
      label -= components.size();
    }
    while (openStates.size() > start) {
      labels[openStates.popInt()] = label;
    }
  }
}
