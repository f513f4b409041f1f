package isofarm.cli.command;

import isofarm.base.InvalidInputException;
import isofarm.checker.CheckResult;
import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The models that {@code check} is asked for, by isofarm's or Elle's names.
 *
 * @param models those that no other requested model implies; empty for read uncommitted alone
 */
record ModelSelection(List<ConsistencyModel> models) {
  private static final String READ_UNCOMMITTED = "read-uncommitted";

  private static final Map<String, String> ALIASES =
      Map.of(
          "strong-serializable",
          "strict-serializable",
          "pl-ss",
          "strict-serializable",
          "pl-3",
          "serializable",
          "conflict-serializable",
          "serializable",
          "pl-si",
          "snapshot-isolation",
          "pl-2.99",
          "repeatable-read",
          "pl-2",
          "read-committed",
          "pl-1",
          READ_UNCOMMITTED);

  /** The classes that read committed forbids and that reads of uncommitted writes can cause. */
  private static final Set<String> DIRTY_READ_CLASSES =
      Set.of("G1a", "G1b", "G1c", "dirty-update", "incompatible-order", "internal");

  /** Parses names that are separated by commas or spaces, or an EDN vector of keywords. */
  static ModelSelection parseNames(List<String> arguments) {
    List<String> names =
        Pattern.compile("[\\s,:\\[\\]]+")
            .splitAsStream(String.join(",", arguments))
            .filter(name -> !name.isEmpty())
            .map(name -> name.toLowerCase(Locale.ROOT).replace('_', '-'))
            .map(name -> ALIASES.getOrDefault(name, name))
            .toList();
    if (names.isEmpty()) {
      throw new InvalidInputException("--model names no model");
    }
    return new ModelSelection(
        ConsistencyModel.listStrongest(
            names.stream()
                .filter(name -> !name.equals(READ_UNCOMMITTED))
                .map(ConsistencyModel::parseName)
                .collect(Collectors.toSet())));
  }

  /** Returns this selection with each model replaced by its variant with session order, if any. */
  ModelSelection addSessionOrder() {
    Map<ConsistencyModel, ConsistencyModel> variants =
        Map.of(
            ConsistencyModel.SNAPSHOT_ISOLATION, ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION,
            ConsistencyModel.SERIALIZABLE, ConsistencyModel.STRONG_SESSION_SERIALIZABLE);
    return new ModelSelection(
        ConsistencyModel.listStrongest(
            models.stream()
                .map(each -> variants.getOrDefault(each, each))
                .collect(Collectors.toSet())));
  }

  /** Returns the models to run the checker with. */
  private List<ConsistencyModel> listCheckedModels() {
    return models.isEmpty() ? List.of(ConsistencyModel.READ_COMMITTED) : models;
  }

  /**
   * Checks {@code history} under each model. The first model that gives a signature supplies its
   * proofs.
   */
  CheckResult checkHistory(History history, int signatureLimit) {
    List<Anomaly> anomalies = new ArrayList<>();
    SortedMap<String, Integer> signatureCounts = new TreeMap<>();
    Set<String> omissions = new LinkedHashSet<>();
    boolean isCheckable = true;
    Set<ConsistencyModel> satisfiedModels = EnumSet.allOf(ConsistencyModel.class);
    for (ConsistencyModel model : listCheckedModels()) {
      CheckResult result = Checker.checkHistory(history, model, signatureLimit);
      Set<String> knownSignatures = Set.copyOf(signatureCounts.keySet());
      for (Anomaly anomaly : result.anomalies()) {
        boolean isAllowed = models.isEmpty() && DIRTY_READ_CLASSES.contains(anomaly.adyaClass());
        if (!isAllowed && !knownSignatures.contains(anomaly.signature())) {
          anomalies.add(anomaly);
          signatureCounts.put(
              anomaly.signature(), result.signatureCounts().get(anomaly.signature()));
        }
      }
      omissions.addAll(result.omissions());
      isCheckable &= result.isCheckable();
      satisfiedModels.retainAll(result.satisfiedModels());
    }
    return new CheckResult(
        anomalies,
        signatureCounts,
        history.getTransactionCount(),
        history.getCommittedCount(),
        history.getOperationCount(),
        isCheckable,
        satisfiedModels,
        List.copyOf(omissions));
  }

  @Override
  public String toString() {
    return models.isEmpty()
        ? READ_UNCOMMITTED
        : models.stream().map(ConsistencyModel::toString).collect(Collectors.joining(","));
  }
}
