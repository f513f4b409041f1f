package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A transaction that inserts a key after a concurrent insert and delete escapes its write conflict
 * in SQL. That excuses it under the models that rest on write conflicts, but not under
 * serializable.
 */
final class Reinsertions {
  private Reinsertions() {}

  /** Runs {@code check}, a check of {@code model}, with the excuses that this model has. */
  static CheckResult applyExcuses(
      History history, ConsistencyModel model, Supplier<CheckResult> check) {
    if (!history.hasReinsertedKey() || !model.implies(ConsistencyModel.SERIALIZABLE)) {
      return check.get();
    }
    CheckResult result = history.assumeSerializable(check);
    if (result.anomalies().isEmpty()) {
      return result;
    }
    Set<String> keys =
        IntStream.range(0, history.getAccessCount())
            .filter(access -> history.isReinserting(history.getTransaction(access)))
            .mapToObj(access -> history.getSymbols().formatKey(history.getKey(access)))
            .collect(Collectors.toSet());
    return result.mapAnomalies(
        anomaly -> Stream.of(mayBeExcused(history, anomaly, keys) ? raiseModel(anomaly) : anomaly));
  }

  private static boolean mayBeExcused(History history, Anomaly anomaly, Set<String> keys) {
    return anomaly.weakestViolatedModel() != ConsistencyModel.READ_COMMITTED
        && (anomaly.proof().listEvidence().stream().anyMatch(cited -> keys.contains(cited.key()))
            || anomaly.proof().listTransactions().stream()
                .anyMatch(id -> history.isReinserting(history.findTransaction(id))));
  }

  /** Returns {@code anomaly} attributed to the weakest serializable model that forbids it. */
  private static Anomaly raiseModel(Anomaly anomaly) {
    ConsistencyModel weakest =
        Stream.of(ConsistencyModel.values())
            .filter(each -> each.implies(ConsistencyModel.SERIALIZABLE))
            .filter(each -> each.implies(anomaly.weakestViolatedModel()))
            .findFirst()
            .orElseThrow();
    return new Anomaly(
        anomaly.anomaly(), anomaly.adyaClass(), anomaly.signature(), weakest, anomaly.proof());
  }
}
