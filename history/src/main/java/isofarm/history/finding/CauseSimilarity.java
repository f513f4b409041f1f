package isofarm.history.finding;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Selects the pairs of causes whose cases are worth the experiment that can merge their groups. */
public final class CauseSimilarity {
  /** The conditions that make a statement overlap later steps. */
  private static final Predicate<String> OVERLAP =
      matchToken("(preemption|race):.*|fault:hold-(write|sync)");

  /** The faults that end with a restart. */
  private static final Predicate<String> RESTART =
      matchToken("fault:(kill|power-loss|write-error|sync-error)|repeated-fault");

  /** The conditions that can all serve to start the same background work. */
  private static final Predicate<String> BACKGROUND =
      matchToken("sleep|background-work|long-value|many-writes|many-operations|large-transaction");

  private static final Predicate<String> TARGET_FAILURE = matchToken("(crash|hang|error-reply).*");

  private CauseSimilarity() {}

  /**
   * Returns 0 if no experiment may merge the two causes, and otherwise a score up to 100 that is
   * higher for a likelier pair. The order of the arguments does not matter.
   */
  public static int estimateSimilarity(Cause first, Cause second) {
    Set<String> firstTokens = listTokens(first);
    Set<String> secondTokens = listTokens(second);
    if (!isComparable(firstTokens) || !isComparable(secondTokens)) {
      return 0;
    }
    boolean haveOverlaps = hasToken(firstTokens, OVERLAP) && hasToken(secondTokens, OVERLAP);
    boolean haveRestarts = hasToken(firstTokens, RESTART) && hasToken(secondTokens, RESTART);
    if (!haveOverlaps
        && !(haveRestarts
            && agreeOn(firstTokens, secondTokens, TARGET_FAILURE)
            && listStatementConditions(first).equals(listStatementConditions(second)))) {
      return 0;
    }
    Set<String> common = new HashSet<>(firstTokens);
    common.retainAll(secondTokens);
    return 1
        + (agreeOn(firstTokens, secondTokens, RESTART) ? 32 : 0)
        + (agreeOn(firstTokens, secondTokens, OVERLAP) ? 16 : 0)
        + (agreeOn(firstTokens, secondTokens, TARGET_FAILURE) ? 16 : 0)
        + (haveRestarts || needsTime(firstTokens) == needsTime(secondTokens) ? 16 : 0)
        + 19 * common.size() / (firstTokens.size() + secondTokens.size() - common.size());
  }

  /** A key that names only chance can hold several bugs. */
  private static boolean isComparable(Set<String> tokens) {
    return !tokens.contains("chance") && hasToken(tokens, OVERLAP.or(RESTART));
  }

  /** Without a restart, a held disk call can only delay a statement. */
  private static boolean needsTime(Set<String> tokens) {
    return hasToken(tokens, BACKGROUND.or(token -> token.startsWith("fault:hold-")));
  }

  /** Returns the conditions that the experiment does not exchange, such as a delete. */
  private static Set<String> listStatementConditions(Cause cause) {
    return splitKey(cause).stream()
        .skip(1)
        .filter(OVERLAP.or(RESTART).or(BACKGROUND).negate())
        .collect(Collectors.toSet());
  }

  private static boolean agreeOn(Set<String> first, Set<String> second, Predicate<String> isMatch) {
    return hasToken(first, isMatch) == hasToken(second, isMatch);
  }

  private static boolean hasToken(Set<String> tokens, Predicate<String> isMatch) {
    return tokens.stream().anyMatch(isMatch);
  }

  private static Set<String> listTokens(Cause cause) {
    return new HashSet<>(splitKey(cause));
  }

  /** The name of a function in a stripped binary has a plus sign before its offset. */
  private static List<String> splitKey(Cause cause) {
    return List.of(cause.getPlainKey().split("\\+(?!0x)"));
  }

  private static Predicate<String> matchToken(String regex) {
    return Pattern.compile(regex).asMatchPredicate();
  }
}
