package isofarm.checker.graph;

import isofarm.history.proof.EdgeType;

/**
 * An edge between two transactions, with the access of each that causes it.
 *
 * @param fromAccess {@code History.NONE} for process and real-time edges, as is {@code toAccess}
 * @param isWriteConflict whether this is an anti-dependency whose reader writes the key too. Unless
 *     the two transactions are a lost update, it is then also a ww edge
 * @param derivedIndex the index among the edges that forced version orders give, or {@code NONE}
 */
public record Dependency(
    int from,
    int to,
    EdgeType type,
    int fromAccess,
    int toAccess,
    boolean isWriteConflict,
    int derivedIndex) {
  /** Returns whether snapshot isolation allows this edge between concurrent transactions. */
  public boolean isVulnerable() {
    return type.isAntiDependency() && !isWriteConflict;
  }
}
