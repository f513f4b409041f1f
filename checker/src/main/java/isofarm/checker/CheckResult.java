package isofarm.checker;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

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
  /** Returns whether the absence of anomalies is evidence that the history is valid. */
  public boolean isConclusive() {
    return isCheckable && omissions.isEmpty();
  }
}
