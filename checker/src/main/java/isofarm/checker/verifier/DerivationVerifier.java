package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Verifies that the converse of a derived version order would close a forbidden cycle. */
final class DerivationVerifier {
  private DerivationVerifier() {}

  /** Verifies each derivation under all {@code models}, from the derivations before it. */
  static void verifyDerivations(
      KeyIndex keys, List<Derivation> derivations, List<ConsistencyModel> models) {
    for (int index = 0; index < derivations.size(); index++) {
      Derivation derivation = derivations.get(index);
      verifyVersions(keys, derivation);
      verifyPath(keys, derivation, derivations.subList(0, index));
      for (ConsistencyModel model : models) {
        require(
            isForced(keys.getHistory(), derivation, model),
            model + " does not force the order of derivation " + index);
      }
    }
  }

  private static void verifyVersions(KeyIndex keys, Derivation derivation) {
    KeyEvidence evidence = new KeyEvidence(keys, derivation.listEvidence());
    Observation read = derivation.read();
    evidence.requireShape(read == null ? "ww" : "wwr");
    require(
        !evidence.isList()
            && derivation.earlier().transaction() != derivation.later().transaction(),
        "a derivation needs two writers of a register");
    for (Observation write : List.of(derivation.earlier(), derivation.later())) {
      require(
          evidence.getTransaction(write).outcome() == Outcome.COMMITTED
              && keys.getHistory().listAccesses(write.transaction(), write.key()).stream()
                  .noneMatch(
                      access -> access.verb().isWrite() && KeyEvidence.precedes(write, access)),
          "a write of a derivation is not a committed version");
    }
    require(
        read == null || evidence.returnsWrite(read, derivation.later()),
        "the read of a derivation does not return the later write");
  }

  private static void verifyPath(KeyIndex keys, Derivation derivation, List<Derivation> verified) {
    long transaction = derivation.earlier().transaction();
    for (Edge edge : derivation.path()) {
      require(edge.from() == transaction, "the path of a derivation is not connected");
      EdgeVerifier.verifyEdge(keys, edge, verified, false);
      EdgeVerifier.verifyConflictCitation(keys.getHistory(), edge, true);
      transaction = edge.to();
    }
    Observation end = Objects.requireNonNullElse(derivation.read(), derivation.later());
    require(
        !derivation.path().isEmpty() && transaction == end.transaction(),
        "the path of a derivation does not end at its later write or its read");
  }

  /**
   * The converse order adds an edge from the end of the path to its start: ww from the later write,
   * rw from its read, or predicate rw from a delete that found no row.
   */
  private static boolean isForced(
      RecordedHistory history, Derivation derivation, ConsistencyModel model) {
    if (model.promisesOnlyAtomicVisibility()) {
      return new VisibilityVerifier(history, model).forcesOrder(derivation);
    }
    boolean isBlindDelete = EdgeVerifier.isBlindDelete(history, derivation.later());
    List<EdgeType> types = new ArrayList<>();
    List<Boolean> vulnerabilities = new ArrayList<>();
    for (Edge edge : derivation.path()) {
      types.add(edge.type());
      vulnerabilities.add(CycleVerifier.isVulnerable(edge));
    }
    // Read committed forces no order, so the closing edge counts as an anti-dependency.
    types.add(isBlindDelete ? EdgeType.PREDICATE_RW : EdgeType.RW);
    vulnerabilities.add(isBlindDelete || derivation.read() != null);
    boolean isG2 = CycleVerifier.hasAdjacentPair(vulnerabilities);
    verifyLevels(history, derivation, model, isG2);
    return CycleVerifier.isForbidden(model, types, isG2);
  }

  private static void verifyLevels(
      RecordedHistory history, Derivation derivation, ConsistencyModel model, boolean isG2) {
    long earlierWriter = derivation.earlier().transaction();
    LevelVerifier.verifyEdges(history, derivation.path(), model, isG2);
    if (EdgeVerifier.isBlindDelete(history, derivation.later())) {
      LevelVerifier.verifyBlindDelete(history, derivation.later(), earlierWriter, isG2);
    }
    if (derivation.read() != null) {
      LevelVerifier.verifyReader(history, derivation.read(), earlierWriter, model, isG2);
    }
  }

  /**
   * If a delete found no row, the ww edge from it is a predicate rw edge. Any cycle of {@code
   * proof} may then have two adjacent rw edges.
   */
  static void verifyEdgesFromDeletes(RecordedHistory history, Proof proof, ConsistencyModel model) {
    List<Derivation> fromDeletes =
        proof.derivations().stream()
            .filter(each -> EdgeVerifier.isBlindDelete(history, each.earlier()))
            .toList();
    if (fromDeletes.isEmpty()) {
      return;
    }
    require(
        model.implies(ConsistencyModel.SERIALIZABLE),
        model + " does not order a delete that may have found no row before a later write");
    for (Derivation each : fromDeletes) {
      LevelVerifier.verifyBlindDelete(history, each.earlier(), each.later().transaction(), true);
    }
    proof.derivations().forEach(each -> verifyLevels(history, each, model, true));
    LevelVerifier.verifyEdges(history, proof.cycle(), model, true);
  }
}
