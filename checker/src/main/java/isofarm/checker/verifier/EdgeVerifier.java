package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import java.util.List;

/** Verifies that the evidence of one edge implies it. */
final class EdgeVerifier {
  private EdgeVerifier() {}

  /**
   * Verifies {@code edge}, which may cite one of the verified {@code derivations}.
   *
   * @param isRealTime whether the proof holds only under models with real-time order anyway
   */
  static void verifyEdge(
      KeyIndex keys, Edge edge, List<Derivation> derivations, boolean isRealTime) {
    Summary from = keys.getHistory().getTransaction(edge.from());
    Summary to = keys.getHistory().getTransaction(edge.to());
    require(
        from.outcome() == Outcome.COMMITTED && to.outcome() == Outcome.COMMITTED,
        "a transaction of the cycle is not known to have committed");
    if (edge.type().isOrder()) {
      require(
          edge.evidence().isEmpty() && edge.key() == null && edge.derivation() == null,
          "an order edge cites a key");

      require(
          edge.type() == EdgeType.PROCESS ? from.precedesInSession(to) : from.end() < to.start(),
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
    Integer index = edge.derivation();
    if (index != null) {
      require(index >= 0 && index < derivations.size(), "an edge cites no preceding derivation");
      verifyDerivedEdge(keys.getHistory(), evidence, edge, derivations.get(index));
      return;
    }
    switch (edge.type()) {
      case WR -> verifyReadDependency(evidence);
      case WW -> verifyWriteDependency(evidence);
      default -> verifyAntiDependency(keys.getHistory(), evidence, edge, isRealTime);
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

  private static void verifyAntiDependency(
      RecordedHistory history, KeyEvidence evidence, Edge edge, boolean isRealTime) {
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
      int writerStart = history.getTransaction(edge.to()).start();
      int readerEnd = history.getTransaction(edge.from()).end();
      require(
          evidence.getWrites().findSources(read).stream()
              .map(history::getTransaction)
              .allMatch(
                  deleter ->
                      isRealTime
                          && deleter.ownModel() == null
                          && history.getTransaction(edge.from()).ownModel() == null
                          && history.getTransaction(edge.to()).ownModel() == null
                          && deleter.isOutsideInterval(writerStart, readerEnd)),
          "a delete may explain the nil read of an rw edge");
    } else {
      require(
          evidence.haveSameSource(read, evidence.getCited(1))
              && KeyEvidence.precedes(evidence.getCited(1), evidence.getCited(2)),
          "the write of an rw edge does not follow a read of the same version");
    }
  }

  private static void verifyDerivedEdge(
      RecordedHistory history, KeyEvidence evidence, Edge edge, Derivation derivation) {
    require(
        evidence.getCited(1).equals(derivation.later()),
        "a derived edge does not end at the later version");
    if (edge.type() == EdgeType.WW) {
      evidence.requireShape("ww");
      require(
          evidence.getCited(0).equals(derivation.earlier())
              && !isBlindDelete(history, derivation.later()),
          "a derived ww edge does not join the versions of its derivation");
    } else {
      evidence.requireShape(edge.citesWriteConflict() ? "rww" : "rw");
      require(
          edge.type() == EdgeType.RW
              && evidence.returnsWrite(evidence.getCited(0), derivation.earlier()),
          "the read of a derived rw edge does not return the earlier version");
    }
  }

  /**
   * Returns whether {@code write} is a delete whose transaction read no value before its first
   * write.
   */
  static boolean isBlindDelete(RecordedHistory history, Observation write) {
    return write.value() == null
        && history.listAccesses(write.transaction(), write.key()).stream()
            .takeWhile(access -> access.verb().isRead())
            .allMatch(read -> read.value() == null);
  }

  /**
   * Verifies that {@code edge} cites a write conflict exactly if it has one and {@code isRelevant}.
   */
  static void verifyConflictCitation(RecordedHistory history, Edge edge, boolean isRelevant) {
    boolean isExpected =
        isRelevant && edge.type().isAntiDependency() && updatesKey(history, edge.evidence().get(0));
    require(
        edge.citesWriteConflict() == isExpected,
        "an rw edge misstates whether its reader writes the key");
  }

  /** A transaction that finds a key absent and leaves it absent does not update it. */
  private static boolean updatesKey(RecordedHistory history, Observation read) {
    boolean isUpdated = false;
    for (Observation access : history.listAccesses(read.transaction(), read.key())) {
      if (access.verb().isWrite()) {
        isUpdated = access.value() != null || read.value() != null;
      }
    }
    return isUpdated;
  }
}
