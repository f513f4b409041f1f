package isofarm.history.finding;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects the pairs of causes whose cases are worth the experiment that can merge their groups. */
public final class CauseSimilarity {
  private CauseSimilarity() {}

  /**
   * Returns 0 if no experiment would merge the two causes, and otherwise a score up to 100 that is
   * higher for a likelier pair. The order of the arguments does not matter.
   */
  public static int estimateSimilarity(Cause first, Cause second) {
    if (first.findRaceKind().isEmpty() || second.findRaceKind().isEmpty()) {
      return 0;
    }
    Set<String> union = listTokens(first);
    Set<String> common = listTokens(second);
    common.retainAll(union);
    union.addAll(listTokens(second));
    return 1 + 99 * common.size() / union.size();
  }

  private static Set<String> listTokens(Cause cause) {
    Set<String> tokens = new HashSet<>(cause.conditions());
    tokens.addAll(List.of(cause.getPlainKey().split("\\+")));
    return tokens;
  }
}
