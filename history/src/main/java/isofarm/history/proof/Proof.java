package isofarm.history.proof;

import java.util.List;
import java.util.stream.Stream;

/**
 * The evidence for one anomaly.
 *
 * @param cycle the edges in order; empty for a violation with no cycle
 * @param observations the operations that show a violation with no cycle
 */
public record Proof(List<Edge> cycle, List<Observation> observations) {
  /** Returns every cited operation. */
  public List<Observation> listEvidence() {
    return Stream.concat(
            cycle.stream().flatMap(edge -> edge.evidence().stream()), observations.stream())
        .toList();
  }

  /** Returns the cycle's transactions, or all cited ones if there is no cycle, ascending. */
  public List<Long> listCoreTransactions() {
    return cycle.isEmpty() ? listTransactions() : cycle.stream().map(Edge::from).sorted().toList();
  }

  /** Returns the cycle's transactions and their witnesses, ascending. */
  public List<Long> listTransactions() {
    return Stream.concat(
            cycle.stream().map(Edge::from), listEvidence().stream().map(Observation::transaction))
        .distinct()
        .sorted()
        .toList();
  }
}
