package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import java.util.List;

/** Verifies that the evidence of one edge implies it. */
final class EdgeVerifier {
  private EdgeVerifier() {}

  static void verifyEdge(KeyIndex keys, Edge edge) {
    Summary from = keys.getHistory().getTransaction(edge.from());
    Summary to = keys.getHistory().getTransaction(edge.to());
    require(
        from.outcome() == Outcome.COMMITTED && to.outcome() == Outcome.COMMITTED,
        "a transaction of the cycle is not known to have committed");
    if (edge.type().isOrder()) {
      require(edge.evidence().isEmpty() && edge.key() == null, "an order edge cites a key");
      boolean isSameSession = from.session() >= 0 && from.session() == to.session();
      require(
          edge.type() == EdgeType.PROCESS
              ? isSameSession && from.end() < to.end()
              : from.end() < to.start(),
          "transaction " + edge.from() + " does not precede transaction " + edge.to());
      return;
    }
    KeyEvidence evidence = new KeyEvidence(keys, edge.evidence());
    require(
        edge.evidence().size() >= 2
            && evidence.getCited(0).transaction() == edge.from()
            && evidence.getCited(1).transaction() == edge.to()
            && evidence.getCited(0).key().equals(edge.key()),
        "the evidence belongs to another edge");
    switch (edge.type()) {
      case WR -> verifyReadDependency(evidence);
      case WW -> verifyWriteDependency(evidence);
      default -> verifyAntiDependency(evidence, edge);
    }
  }

  private static void verifyReadDependency(KeyEvidence evidence) {
    evidence.requireShape("wr");
    require(
        evidence.returnsWrite(evidence.getCited(1), evidence.getCited(0)),
        "the read of a wr edge does not return the write");
  }

  private static void verifyWriteDependency(KeyEvidence evidence) {
    evidence.requireShape("wwr");
    List<String> version = evidence.listExternalValues(evidence.getCited(2));
    int first = version.indexOf(evidence.getCited(0).value());
    int second = version.indexOf(evidence.getCited(1).value());
    require(
        evidence.isList() && first >= 0 && (second < 0 || second > first),
        "the witness of a ww edge does not order the appends");
  }

  private static void verifyAntiDependency(KeyEvidence evidence, Edge edge) {
    Observation read = evidence.getCited(0);
    boolean isInitialOrList = evidence.isList() || read.value() == null;
    evidence.requireShape(
        (isInitialOrList ? "rw" : "rrw") + (edge.citesWriteConflict() ? "w" : ""));
    require(
        evidence.isAbsentFromScan(read) == (edge.type() == EdgeType.PREDICATE_RW),
        "an edge is a predicate edge exactly if a scan lacks the key");
    List<String> version = evidence.listExternalValues(read);
    if (evidence.isList()) {
      require(
          !version.contains(evidence.getCited(1).value()),
          "the read of an rw edge contains the append");
    } else if (read.value() == null) {
      require(evidence.getCited(1).value() != null, "a nil read does not miss a delete");
      require(
          evidence.getWrites().deleters().stream().allMatch(id -> id == read.transaction()),
          "a delete may explain the nil read of an rw edge");
    } else {
      require(
          version.equals(evidence.listExternalValues(evidence.getCited(1)))
              && KeyEvidence.precedes(evidence.getCited(1), evidence.getCited(2)),
          "the write of an rw edge does not follow a read of the same value");
    }
  }
}
