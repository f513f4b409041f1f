package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Edge;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import java.util.List;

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
    return history.listWrites(read.key()).stream()
        .map(write -> history.getTransaction(write.transaction()))
        .filter(other -> other.ownModel() != null && other.outcome() != Outcome.ABORTED)
        .filter(other -> other.start() <= history.getTransaction(writer).end())
        .anyMatch(
            other ->
                other.outcome() == Outcome.UNKNOWN
                    || sources.isEmpty()
                    || sources.stream()
                        .anyMatch(
                            source ->
                                source.start() != other.start() && source.start() <= other.end()));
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

  /** Verifies that an anti-dependency from {@code read} is obligatory, in Adya's term. */
  static void verifyReader(
      RecordedHistory history,
      Observation read,
      long writer,
      ConsistencyModel model,
      boolean isG2) {
    boolean isWeaker = history.getTransaction(read.transaction()).ownModel() != null;
    require(
        !isWeaker
            || (!isG2
                && findPromisedModel(history, read.transaction(), model)
                    .implies(ConsistencyModel.SNAPSHOT_ISOLATION)),
        "the level of transaction " + read.transaction() + " allows its anti-dependency");
    require(
        !isG2
            || model == ConsistencyModel.REPEATABLE_READ
            || !hasWeakerVersionBetween(history, read, writer),
        "a writer at a weaker level may hide the anti-dependency on key " + read.key());
  }
}
