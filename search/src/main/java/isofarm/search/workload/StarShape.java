package isofarm.search.workload;

import isofarm.history.proof.EdgeType;
import java.util.ArrayList;
import java.util.List;

/** Forbidden cycles that all pass through one transaction, the center. Each adds one leaf. */
public record StarShape(List<Leaf> leaves) {
  /** A transaction that closes a cycle with the center if the target makes one wrong decision. */
  enum Leaf {
    /** Misses a write of the center, and writes a key that the center wrote. */
    LOST_UPDATE(90, EdgeType.RW, EdgeType.WW),
    /** Reads one key before the center commits, and one afterwards. */
    READ_SKEW(90, EdgeType.RW, EdgeType.WR),
    /** Begins after the center has committed, and reads two of its writes. */
    FRACTURED_READ(45, EdgeType.RW, EdgeType.WR),
    /** Misses a write of the center, and writes a key that the center read. */
    WRITE_SKEW(93, EdgeType.RW, EdgeType.RW),
    /** Misses a write of the center. A later reader sees that write, and misses the leaf's. */
    READ_ONLY_ANOMALY(60, EdgeType.RW, EdgeType.WR, EdgeType.RW);

    /** The percentage of stars that have this leaf. */
    private final int percent;

    @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list.
    private final List<EdgeType> edges;

    Leaf(int percent, EdgeType... edges) {
      this.percent = percent;
      this.edges = List.of(edges);
    }
  }

  /** Draws at most {@code leafLimit} leaves; none if the model allows all of their cycles. */
  public static StarShape drawShape(Workload workload, int leafLimit) {
    List<Leaf> leaves = new ArrayList<>();
    for (Leaf leaf : Leaf.values()) {
      if (CycleShape.isForbidden(leaf.edges, workload.getModel())
          && workload.getRandom().drawChance(leaf.percent)) {
        leaves.add(leaf);
      }
    }
    workload.getRandom().shuffleElements(leaves);
    return new StarShape(leaves.subList(0, Math.max(0, Math.min(leafLimit, leaves.size()))));
  }

  public int countTransactions() {
    return 1 + leaves.size() + (leaves.contains(Leaf.READ_ONLY_ANOMALY) ? 1 : 0);
  }

  /** The center writes two keys, and each leaf that must not conflict with those needs one. */
  public int countKeys() {
    return 2
        + (leaves.contains(Leaf.WRITE_SKEW) ? 1 : 0)
        + (leaves.contains(Leaf.READ_ONLY_ANOMALY) ? 1 : 0);
  }
}
