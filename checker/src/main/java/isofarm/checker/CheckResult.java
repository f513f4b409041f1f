package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The verdict on one history.
 *
 * @param anomalies a bounded sample that is spread over signatures and over the history, in a
 *     deterministic order; empty if and only if no violation was found
 * @param signatureCounts how many instances of each signature the search found, sampled or not
 * @param isCheckable whether any committed read could have contradicted the model
 * @param satisfiedModels the models under which no anomaly was found; {@link Checker#checkSteps}
 *     considers only the checked one
 * @param omissions what could not be checked and may hide an anomaly
 */
public record CheckResult(
    List<Anomaly> anomalies,
    SortedMap<String, Integer> signatureCounts,
    int transactionCount,
    int committedCount,
    long operationCount,
    boolean isCheckable,
    Set<ConsistencyModel> satisfiedModels,
    List<String> omissions) {
  /** Returns this result with those of {@code others} that are on other transactions. */
  CheckResult addAnomalies(List<Anomaly> others, int signatureLimit) {
    Set<List<Long>> cores = new HashSet<>();
    anomalies.forEach(anomaly -> cores.add(anomaly.proof().listCoreTransactions()));
    List<Anomaly> sample = new ArrayList<>(anomalies);
    SortedMap<String, Integer> counts = new TreeMap<>(signatureCounts);
    Set<ConsistencyModel> models = new TreeSet<>(satisfiedModels);
    for (Anomaly other : others) {
      models.removeIf(model -> model.implies(other.weakestViolatedModel()));
      if (cores.add(other.proof().listCoreTransactions())
          && counts.merge(other.signature(), 1, Integer::sum) <= signatureLimit) {
        sample.add(other);
      }
    }
    return new CheckResult(
        sample,
        counts,
        transactionCount,
        committedCount,
        operationCount,
        isCheckable,
        models,
        omissions);
  }

  /** Returns this result with each anomaly replaced by the members of {@code mapper}'s result. */
  public CheckResult mapAnomalies(Function<Anomaly, Stream<Anomaly>> mapper) {
    List<Anomaly> mapped = anomalies.stream().flatMap(mapper).toList();
    SortedMap<String, Integer> counts = new TreeMap<>(signatureCounts);
    counts.keySet().retainAll(mapped.stream().map(Anomaly::signature).collect(Collectors.toSet()));
    return new CheckResult(
        mapped,
        counts,
        transactionCount,
        committedCount,
        operationCount,
        isCheckable,
        satisfiedModels,
        omissions);
  }

  CheckResult addOmissions(List<String> others) {
    return new CheckResult(
        anomalies,
        signatureCounts,
        transactionCount,
        committedCount,
        operationCount,
        isCheckable,
        satisfiedModels,
        Stream.concat(omissions.stream(), others.stream()).toList());
  }

  /** Returns whether the absence of anomalies is evidence that the history is valid. */
  public boolean isConclusive() {
    return isCheckable && omissions.isEmpty();
  }
}
