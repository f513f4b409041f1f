package isofarm.checker;

import isofarm.history.proof.Anomaly;
import java.util.List;
import java.util.SortedMap;

/**
 * The verdict on one history.
 *
 * @param anomalies a bounded sample that is spread over signatures and over the history, in a
 *     deterministic order; empty if and only if no violation was found
 * @param signatureCounts how many instances of each signature the search found, sampled or not
 * @param isCheckable whether any committed read could have contradicted the model
 * @param warnings what was excluded from checking and why, such as keys with non-unique values
 */
public record CheckResult(
    List<Anomaly> anomalies,
    SortedMap<String, Integer> signatureCounts,
    int transactionCount,
    int committedCount,
    long operationCount,
    boolean isCheckable,
    List<String> warnings) {}
