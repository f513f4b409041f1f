package isofarm.history.step;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** Moves a schedule to other nodes. */
public final class NodePermutation {
  private NodePermutation() {}

  /**
   * Applies the permutation {@code mapping} to every node of {@code steps}, and keeps each step's
   * index. A session without a {@link Action.Connect} step stays on node 1.
   */
  public static List<Step> renumberNodes(List<Step> steps, IntUnaryOperator mapping) {
    return steps.stream().map(step -> step.mapNodes(mapping)).toList();
  }

  /**
   * Returns the permutation that maps node i to node i + {@code offset}, cyclically among the first
   * {@code nodeCount} nodes.
   */
  public static IntUnaryOperator createRotation(int offset, int nodeCount) {
    return node -> node > nodeCount ? node : 1 + Math.floorMod(node - 1 + offset, nodeCount);
  }

  /** Returns the permutation that exchanges {@code first} and {@code second}. */
  public static IntUnaryOperator createExchange(int first, int second) {
    return node -> node == first ? second : node == second ? first : node;
  }
}
