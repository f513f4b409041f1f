package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Verifies a partial or vanished commit. Its proof cites a write and a read that misses it, and
 * then a witness: a write of the same transaction, and a read that returns it.
 */
final class RecoveryVerifier {
  private final KeyIndex keys;
  private final Anomaly anomaly;
  private final List<Observation> cited;
  private final KeyEvidence missed;

  RecoveryVerifier(KeyIndex keys, Anomaly anomaly) {
    this.keys = keys;
    this.anomaly = anomaly;
    cited = anomaly.proof().observations();
    require(cited.size() == 4, "expected 4 cited operations, got " + cited.size());
    missed = new KeyEvidence(keys, cited.subList(0, 2));
    missed.requireShape("wr");
  }

  void verifyAnomaly(ConsistencyModel checkedModel) {
    require(anomaly.signature().equals(anomaly.anomaly()), "the signature does not match the name");
    KeyEvidence witness = new KeyEvidence(keys, cited.subList(2, 4));
    witness.requireShape("wr");
    require(
        cited.get(2).transaction() == cited.get(0).transaction()
            && witness.returnsWrite(cited.get(3), cited.get(2)),
        "the witness does not return a write of the same transaction");
    for (ConsistencyModel model :
        List.of(
            LevelVerifier.findPromisedModel(
                keys.getHistory(), cited.get(1).transaction(), checkedModel),
            anomaly.weakestViolatedModel())) {
      boolean isShown =
          switch (anomaly.anomaly()) {
            case "partial-commit" -> showsPartialCommit(model);
            case "vanished-write" ->
                forbidsEdge(model, EdgeType.REALTIME)
                    && getTransaction(3).ownModel() == null
                    && getTransaction(3).end() < getTransaction(1).start();
            default -> false;
          };
      require(
          isShown && (missesWrite(model) || mixesTwoWriters(witness, model)),
          "the cited operations do not show " + anomaly.anomaly() + " under " + model);
    }
  }

  private Summary getTransaction(int index) {
    return missed.getTransaction(cited.get(index));
  }

  private static boolean forbidsEdge(ConsistencyModel model, EdgeType type) {
    return CycleVerifier.isForbidden(model, List.of(type), false);
  }

  private boolean showsPartialCommit(ConsistencyModel model) {
    EdgeType type =
        missed.isAbsentFromScan(cited.get(1))
                || LevelVerifier.allowsPhantom(keys.getHistory(), cited.get(1), model)
            ? EdgeType.PREDICATE_RW
            : EdgeType.RW;
    return cited.get(3).transaction() == cited.get(1).transaction()
        && (forbidsEdge(model, type)
            || new VisibilityVerifier(keys.getHistory(), model)
                .requiresVisibility(cited.get(3), cited.get(1)));
  }

  /** Returns whether the reader got one key from each of two transactions that put both keys. */
  private boolean mixesTwoWriters(KeyEvidence witness, ConsistencyModel model) {
    if (!anomaly.anomaly().equals("partial-commit")
        || !forbidsEdge(model, EdgeType.RW)
        || missed.isList()
        || witness.isList()
        || cited.get(1).value() == null
        || getTransaction(0).hasFailedWrite()) {
      return false;
    }
    Set<Long> sources = missed.getWrites().findSources(cited.get(1));
    return !sources.isEmpty()
        && !sources.contains(cited.get(0).transaction())
        && missed.listOwnWrites(cited.get(1)).isEmpty()
        && findFinalPut(cited.get(0).transaction(), cited.get(0).key())
            .equals(Optional.of(cited.get(0)))
        && sources.stream()
            .allMatch(
                source ->
                    keys.getHistory().getTransaction(source).outcome() == Outcome.COMMITTED
                        && findFinalPut(source, cited.get(3).key()).isPresent());
  }

  private Optional<Observation> findFinalPut(long transaction, String key) {
    return keys.getHistory().listAccesses(transaction, key).stream()
        .filter(access -> access.verb().isWrite())
        .reduce((first, second) -> second)
        .filter(write -> write.verb() == Verb.PUT);
  }

  private boolean missesWrite(ConsistencyModel model) {
    Observation write = cited.get(0);
    Observation read = cited.get(1);
    List<String> version = missed.listExternalValues(read);
    if (getTransaction(0).hasFailedWrite() || write.transaction() == read.transaction()) {
      return false;
    } else if (missed.isList()) {
      return !version.contains(write.value());
    }
    boolean isRealTime =
        forbidsEdge(model, EdgeType.REALTIME)
            && !LevelVerifier.hasWeakerWriter(keys.getHistory(), write.key());
    List<Observation> laterAccesses =
        keys.getHistory().listAccesses(write.transaction(), write.key()).stream()
            .filter(access -> KeyEvidence.precedes(write, access))
            .toList();
    Set<Long> sources = missed.getWrites().findSources(read);
    return laterAccesses.stream().allMatch(access -> access.verb().isRead())
        && (isRealTime || !EdgeVerifier.isBlindDelete(keys.getHistory(), write))
        && !LevelVerifier.mayMissDeletedRow(keys.getHistory(), write, model)
        && (version.isEmpty() || !sources.isEmpty())
        && sources.stream()
            .map(keys.getHistory()::getTransaction)
            .allMatch(
                source ->
                    isRealTime
                        && source.isOutsideInterval(
                            getTransaction(0).start(), getTransaction(1).end()));
  }
}
