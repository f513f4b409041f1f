package isofarm.checker.graph;

import isofarm.history.proof.EdgeType;

/**
 * An edge between two transactions, with the access of each that causes it.
 *
 * @param fromAccess {@code History.NONE} for process and real-time edges, as is {@code toAccess}
 */
public record Dependency(int from, int to, EdgeType type, int fromAccess, int toAccess) {}
