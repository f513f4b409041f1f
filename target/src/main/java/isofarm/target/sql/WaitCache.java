package isofarm.target.sql;

import isofarm.target.WaitGraph;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest wait graph, for as long as no statement can have ended one of its waits. A probe costs
 * more than a statement, and the executor asks after each statement while any session waits.
 */
final class WaitCache {
  private final boolean serverAbortsVictims;
  private @Nullable WaitGraph graph;

  WaitCache(boolean serverAbortsVictims) {
    this.serverAbortsVictims = serverAbortsVictims;
  }

  /** Returns the graph if it is valid and lists all {@code outstandingSessions}, or else null. */
  @Nullable WaitGraph findGraph(List<SqlSession> outstandingSessions) {
    for (SqlSession session : outstandingSessions) {
      if (graph == null || !graph.isWaiting(session.number) || graph.isOnCycle(session.number)) {
        return null;
      }
    }
    return graph;
  }

  /** Keeps {@code probed} if each of its holders is a session that {@code isInTransaction}. */
  void storeGraph(WaitGraph probed, IntPredicate isInTransaction) {
    graph = streamHolders(probed).allMatch(isInTransaction) ? probed : null;
  }

  /** Locks last until the transaction ends, but a holder's statement can close a cycle. */
  void acceptReply(SqlSession session) {
    if (graph == null) {
      return;
    }
    boolean mayRelease =
        serverAbortsVictims || !session.state.isInTransaction() || session.state.isPaused();
    if (graph.isWaiting(session.number)
        || (mayRelease && streamHolders(graph).anyMatch(holder -> holder == session.number))) {
      discardGraph();
    }
  }

  void discardGraph() {
    graph = null;
  }

  private static IntStream streamHolders(WaitGraph graph) {
    return IntStream.range(0, graph.countEdges()).map(graph::getHolder);
  }
}
