package isofarm.checker.verifier;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.step.Verb;
import java.util.List;

/** Decides what read atomic and monotonic atomic view add to read committed, on verified edges. */
record VisibilityVerifier(RecordedHistory history, ConsistencyModel model) {
  /** Returns whether {@code read} must reflect the transaction that {@code witness} observed. */
  boolean requiresVisibility(Observation witness, Observation read) {
    ConsistencyModel promised = LevelVerifier.findPromisedModel(history, read.transaction(), model);
    boolean mayMissReplacedRow =
        read.value() == null
            && (read.verb() == Verb.GETFORUPDATE
                || history.isUnchangedWrite(read.transaction(), read.operation()));
    return !mayMissReplacedRow
        && witness.transaction() == read.transaction()
        && promised.implies(
            witness.operation() < read.operation()
                ? ConsistencyModel.MONOTONIC_ATOMIC_VIEW
                : ConsistencyModel.READ_ATOMIC);
  }

  /** Returns whether {@code cycle} is a reader that sees a part of one transaction. */
  boolean forbidsCycle(List<Edge> cycle) {
    int index = cycle.get(0).type() == EdgeType.WR ? 0 : 1;
    return cycle.size() == 2
        && cycle.get(index).type() == EdgeType.WR
        && cycle.get(1 - index).type().isAntiDependency()
        && requiresVisibility(
            cycle.get(index).evidence().get(1), cycle.get(1 - index).evidence().get(0));
  }

  /** The converse order would close a cycle of ww and wr edges, or make the read fractured. */
  boolean forcesOrder(Derivation derivation) {
    List<Edge> path = derivation.path();
    Observation read = derivation.read();
    if (EdgeVerifier.isBlindDelete(history, derivation.earlier())
        || EdgeVerifier.isBlindDelete(history, derivation.later())) {
      return false;
    } else if (read == null) {
      return path.stream()
          .allMatch(each -> each.type() == EdgeType.WW || each.type() == EdgeType.WR);
    }
    return path.size() == 1
        && path.get(0).type() == EdgeType.WR
        && requiresVisibility(path.get(0).evidence().get(1), read);
  }
}
