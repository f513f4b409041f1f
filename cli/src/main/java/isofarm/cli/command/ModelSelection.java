package isofarm.cli.command;

import isofarm.base.InvalidInputException;
import isofarm.checker.CheckResult;
import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.table.History;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The models that {@code check} is asked for, by isofarm's or Elle's names. No member of either
 * list implies another.
 */
record ModelSelection(List<ConsistencyModel> models, List<WeakModel> weakModels) {
  private static final Map<String, String> ALIASES =
      Map.ofEntries(
          Map.entry("strong-serializable", "strict-serializable"),
          Map.entry("pl-ss", "strict-serializable"),
          Map.entry("pl-3", "serializable"),
          Map.entry("conflict-serializable", "serializable"),
          Map.entry("pl-si", "snapshot-isolation"),
          Map.entry("pl-2.99", "repeatable-read"),
          Map.entry("pl-2", "read-committed"),
          Map.entry("pl-1", "read-uncommitted"),
          Map.entry("strong-session-pl-2", "strong-session-read-committed"),
          Map.entry("strong-session-pl-1", "strong-session-read-uncommitted"),
          Map.entry("strong-pl-2", "strong-read-committed"),
          Map.entry("strong-pl-1", "strong-read-uncommitted"));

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
    List<String> validNames =
        Stream.concat(Stream.of(WeakModel.values()), Stream.of(ConsistencyModel.values()))
            .map(String::valueOf)
            .toList();
    for (String name : names) {
      if (!validNames.contains(name)) {
        throw new InvalidInputException(
            "unknown model '" + name + "'; expected one of: " + String.join(", ", validNames));
      }
    }
    return selectStrongest(
        Stream.of(ConsistencyModel.values()).filter(each -> names.contains(each.toString())),
        Stream.of(WeakModel.values()).filter(each -> names.contains(each.toString())).toList());
  }

  private static ModelSelection selectStrongest(
      Stream<ConsistencyModel> models, List<WeakModel> weakModels) {
    List<ConsistencyModel> strongest =
        ConsistencyModel.listStrongest(models.collect(Collectors.toSet()));
    return new ModelSelection(
        strongest,
        weakModels.stream()
            .filter(weak -> strongest.stream().noneMatch(each -> each.implies(weak.strongerModel)))
            .filter(
                weak -> weakModels.stream().noneMatch(each -> each != weak && each.implies(weak)))
            .toList());
  }

  /** Returns this selection with each model replaced by its variant with session order, if any. */
  ModelSelection addSessionOrder() {
    Map<ConsistencyModel, ConsistencyModel> variants =
        Map.of(
            ConsistencyModel.SNAPSHOT_ISOLATION, ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION,
            ConsistencyModel.SERIALIZABLE, ConsistencyModel.STRONG_SESSION_SERIALIZABLE);
    return selectStrongest(
        models.stream().map(each -> variants.getOrDefault(each, each)), weakModels);
  }

  /**
   * Checks {@code history} under each model. The first model that gives a signature supplies its
   * proofs.
   */
  CheckResult checkHistory(History history, int signatureLimit) {
    List<CheckResult> results = new ArrayList<>();
    models.forEach(model -> results.add(Checker.checkHistory(history, model, signatureLimit)));
    weakModels.forEach(
        model ->
            results.add(
                model
                    .checkHistory(history, signatureLimit)
                    .mapAnomalies(anomaly -> Stream.of(anomaly).filter(model::forbids))));
    List<Anomaly> anomalies = new ArrayList<>();
    SortedMap<String, Integer> signatureCounts = new TreeMap<>();
    Set<String> omissions = new LinkedHashSet<>();
    boolean isCheckable = true;
    Set<ConsistencyModel> satisfiedModels = EnumSet.allOf(ConsistencyModel.class);
    for (CheckResult result : results) {
      Set<String> knownSignatures = Set.copyOf(signatureCounts.keySet());
      for (Anomaly anomaly : result.anomalies()) {
        if (!knownSignatures.contains(anomaly.signature())) {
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

  /** Names the weakest model that forbids {@code anomaly}: a weak one only if it is checked. */
  String nameWeakestModel(Anomaly anomaly) {
    return findWeakModel(anomaly)
        .map(String::valueOf)
        .orElse(anomaly.weakestViolatedModel().toString());
  }

  /** Names the weakest model that forbids one of {@code anomalies}, which must not be empty. */
  String nameWeakestModel(List<Anomaly> anomalies) {
    Set<String> names = new HashSet<>(anomalies.stream().map(this::nameWeakestModel).toList());
    // Neither of these two implies the other.
    if (names.contains(ConsistencyModel.SNAPSHOT_ISOLATION.toString())) {
      names.remove(ConsistencyModel.REPEATABLE_READ.toString());
    }
    return Stream.<Enum<?>[]>of(
            new Enum<?>[] {WeakModel.READ_UNCOMMITTED, ConsistencyModel.READ_COMMITTED},
            WeakModel.values(),
            ConsistencyModel.values())
        .flatMap(Stream::of)
        .map(String::valueOf)
        .filter(names::contains)
        .findFirst()
        .orElseThrow();
  }

  private Optional<WeakModel> findWeakModel(Anomaly anomaly) {
    boolean isUnordered = anomaly.weakestViolatedModel() == ConsistencyModel.READ_COMMITTED;
    return Stream.of(WeakModel.values())
        .filter(weak -> weakModels.stream().anyMatch(checked -> checked.implies(weak)))
        .filter(weak -> weak.forbids(anomaly))
        .filter(weak -> !isUnordered || weak == WeakModel.READ_UNCOMMITTED)
        .findFirst();
  }

  @Override
  public String toString() {
    return Stream.concat(weakModels.stream(), models.stream())
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }
}
