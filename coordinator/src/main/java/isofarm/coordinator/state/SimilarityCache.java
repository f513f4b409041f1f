package isofarm.coordinator.state;

import isofarm.history.finding.Cause;
import isofarm.history.finding.CauseSimilarity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each evaluation of the gate compares the same thousands of pairs of causes. */
final class SimilarityCache {
  private static final int MAX_PAIR_COUNT = 100_000;

  private final Map<List<Cause>, Integer> similarities = new HashMap<>();

  /** See {@link CauseSimilarity#estimateSimilarity}. */
  int estimateSimilarity(Cause first, Cause second) {
    if (similarities.size() >= MAX_PAIR_COUNT) {
      similarities.clear();
    }
    return similarities.computeIfAbsent(
        List.of(first, second), unused -> CauseSimilarity.estimateSimilarity(first, second));
  }
}
