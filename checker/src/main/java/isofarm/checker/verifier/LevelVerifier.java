package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Edge;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Verifies that a proof asks of each transaction only what its own isolation level promises. */
final class LevelVerifier {
  private LevelVerifier() {}

  /** Returns the model that {@code transaction} has to satisfy in a check of {@code model}. */
  static ConsistencyModel findPromisedModel(
      RecordedHistory history, long transaction, ConsistencyModel model) {
    ConsistencyModel own = history.getTransaction(transaction).ownModel();
    return own == null ? model : model.findCommonModel(own);
  }

  /**
   * Returns whether a transaction below the run's level may have committed a write of {@code key}.
   */
  static boolean hasWeakerWriter(RecordedHistory history, String key) {
    return history.listWrites(key).stream()
        .map(write -> history.getTransaction(write.transaction()))
        .anyMatch(writer -> writer.ownModel() != null && writer.outcome() != Outcome.ABORTED);
  }

  /**
   * Returns whether a weaker version may follow the one of {@code read} and not that of {@code
   * writer}.
   */
  private static boolean hasWeakerVersionBetween(
      RecordedHistory history, Observation read, long writer) {
    String result = read.value();
    List<RecordedHistory.Summary> sources =
        new PossibleSources(history)
            .listSources(read).stream()
                .filter(source -> source.transaction() != read.transaction())
                .filter(
                    source ->
                        result != null && source.value() != null && result.endsWith(source.value()))
                .map(source -> history.getTransaction(source.transaction()))
                .toList();
    return streamWeakerWriters(history, read.key(), writer)
        .anyMatch(
            other ->
                sources.isEmpty() || sources.stream().anyMatch(source -> mayFollow(other, source)));
  }

  private static Stream<RecordedHistory.Summary> streamWeakerWriters(
      RecordedHistory history, String key, long laterWriter) {
    return history.listWrites(key).stream()
        .map(write -> history.getTransaction(write.transaction()))
        .filter(other -> other.ownModel() != null && other.outcome() != Outcome.ABORTED)
        .filter(other -> other.start() <= history.getTransaction(laterWriter).end());
  }

  private static boolean mayFollow(RecordedHistory.Summary weaker, RecordedHistory.Summary source) {
    return weaker.outcome() == Outcome.UNKNOWN
        || (source.start() != weaker.start() && source.start() <= weaker.end());
  }

  /** Returns whether a weaker version may follow all that the transaction of {@code delete} saw. */
  private static boolean mayMissWeakerVersion(
      RecordedHistory history, Observation delete, long writer) {
    return streamWeakerWriters(history, delete.key(), writer)
        .anyMatch(
            weaker ->
                history.listWrites(delete.key()).stream()
                    .filter(write -> write.value() != null)
                    .map(Observation::transaction)
                    .filter(other -> other != delete.transaction())
                    .filter(other -> history.getTransaction(other).outcome() == Outcome.COMMITTED)
                    .filter(other -> !mayFollow(weaker, history.getTransaction(other)))
                    .noneMatch(other -> readsFrom(history, delete.transaction(), other)));
  }

  private static boolean readsFrom(RecordedHistory history, long reader, long writer) {
    PossibleSources writes = new PossibleSources(history);
    return history.listWrittenKeys(writer).stream()
        .flatMap(key -> history.listAccesses(reader, key).stream())
        .filter(access -> access.verb().isRead() && access.value() != null)
        .anyMatch(read -> writes.hasOnlySourceIn(read, writer));
  }

  /**
   * Returns whether {@code read} found no row, at a level and under a model that lock only rows.
   */
  static boolean allowsPhantom(RecordedHistory history, Observation read, ConsistencyModel model) {
    return model == ConsistencyModel.REPEATABLE_READ
        && read.value() == null
        && history.isAtRepeatableRead(read.transaction());
  }

  /**
   * Returns whether the transaction of {@code write} ends with a delete of the key, and its level
   * allows another transaction to have removed the row since it was read.
   */
  static boolean mayMissDeletedRow(
      RecordedHistory history, Observation write, ConsistencyModel model) {
    ConsistencyModel level =
        Objects.requireNonNullElse(history.getTransaction(write.transaction()).ownModel(), model);
    if (level.implies(ConsistencyModel.REPEATABLE_READ)
        || level.implies(ConsistencyModel.SNAPSHOT_ISOLATION)) {
      return false;
    }
    List<Observation> ownWrites =
        history.listAccesses(write.transaction(), write.key()).stream()
            .filter(access -> access.verb().isWrite())
            .toList();
    return ownWrites.get(ownWrites.size() - 1).value() == null
        && !history.isRowDelete(ownWrites.get(0))
        && history.listWrites(write.key()).stream()
            .anyMatch(
                other ->
                    other.value() == null
                        && other.transaction() != write.transaction()
                        && history.getTransaction(other.transaction()).outcome()
                            != Outcome.ABORTED);
  }

  /** Verifies the edges of a cycle that {@code model} forbids among transactions of one level. */
  static void verifyEdges(
      RecordedHistory history, List<Edge> edges, ConsistencyModel model, boolean isG2) {
    for (Edge edge : edges) {
      if (edge.type().isOrder()) {
        require(
            history.getTransaction(edge.from()).ownModel() == null
                && history.getTransaction(edge.to()).ownModel() == null,
            "an order edge has a transaction at a weaker level");
      } else if (edge.type().isAntiDependency()) {
        verifyReader(history, edge.evidence().get(0), edge.to(), model, isG2);
      }
    }
  }

  /**
   * Verifies that {@code delete} is ordered with the version of {@code writer} even if it found no
   * row. It is then a read of an absent key.
   */
  static void verifyBlindDelete(
      RecordedHistory history, Observation delete, long writer, boolean isG2) {
    require(
        history.getTransaction(delete.transaction()).ownModel() == null,
        "a delete at a weaker level may have found no row");
    require(
        !isG2 || history.isRowDelete(delete) || !mayMissWeakerVersion(history, delete, writer),
        "a delete of key " + delete.key() + " may have missed the insert of a weaker transaction");
  }

  /** Verifies that an anti-dependency from {@code read} is obligatory, in Adya's term. */
  static void verifyReader(
      RecordedHistory history,
      Observation read,
      long writer,
      ConsistencyModel model,
      boolean isG2) {
    require(
        !allowsPhantom(history, read, model),
        model + " allows a row to appear after transaction " + read.transaction() + " found none");
    boolean isWeaker = history.getTransaction(read.transaction()).ownModel() != null;
    require(
        !isWeaker
            || (!isG2
                && findPromisedModel(history, read.transaction(), model)
                    .implies(ConsistencyModel.SNAPSHOT_ISOLATION)),
        "the level of transaction " + read.transaction() + " allows its anti-dependency");
    require(
        !isG2 || !hasWeakerVersionBetween(history, read, writer),
        "a writer at a weaker level may hide the anti-dependency on key " + read.key());
  }
}
