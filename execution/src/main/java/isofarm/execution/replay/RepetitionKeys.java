package isofarm.execution.replay;

import isofarm.config.Limit;
import isofarm.execution.TransactionSize;
import isofarm.history.step.Action;
import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives repeated steps unused keys in the same order.
 *
 * @param rankedKeys the sorted keys, if each is replaced by its rank to fit a declared limit
 */
record RepetitionKeys(KeyPrefix prefix, List<String> rankedKeys) {
  /** A multi-byte character of UTF-8, or else one byte that is not alphanumeric. */
  private static final Pattern SPECIAL_CHARACTER =
      Pattern.compile("[\\xc0-\\xf7][\\x80-\\xbf]{1,3}|[^0-9A-Za-z]");

  /** {@code number} must be unique among the repetitions on one instance. */
  static RepetitionKeys forSteps(List<Step> steps, int number, Map<Limit, Long> limits) {
    KeyPrefix prefix = new KeyPrefix("_r" + Integer.toString(number, Character.MAX_RADIX) + "_");
    List<String> keys =
        steps.stream()
            .filter(Step::isOperation)
            .map(Step::request)
            .flatMap(each -> Stream.of(each.first(), each.verb().hasRange() ? each.second() : ""))
            .distinct()
            .sorted()
            .toList();
    return new RepetitionKeys(prefix, exceedsAnyLimit(steps, prefix, limits) ? keys : List.of());
  }

  private static boolean exceedsAnyLimit(
      List<Step> steps, KeyPrefix prefix, Map<Limit, Long> limits) {
    Map<Integer, TransactionSize> sizesBySession = new HashMap<>();
    for (Step step : steps) {
      if (step.hasVerb(Verb.BEGIN)) {
        sizesBySession.remove(step.session());
      } else if (step.isOperation()) {
        TransactionSize size =
            sizesBySession.computeIfAbsent(step.session(), unused -> new TransactionSize());
        size.addOperation(prefix.addToRequest(step.request()));
        if (size.exceedsAnyLimit(limits)) {
          return true;
        }
      }
    }
    return false;
  }

  Action renameKeys(Action action) {
    if (rankedKeys.isEmpty()
        || !(action instanceof Request request)
        || !request.verb().isOperation()) {
      return prefix.addToAction(action);
    }
    return prefix.addToRequest(request.mapKeys(this::formatRank));
  }

  private String formatRank(String key) {
    String rank = Integer.toString(Collections.binarySearch(rankedKeys, key), Character.MAX_RADIX);
    int width = Integer.toString(rankedKeys.size(), Character.MAX_RADIX).length();
    int freeBytes = key.length() - prefix.text().length() - width;
    return "0".repeat(width - rank.length()) + rank + selectSpecialCharacters(key, freeBytes);
  }

  /**
   * Returns the non-alphanumeric characters that fit into {@code freeBytes}, unprintable first, and
   * at least one, since it may trigger the failure.
   */
  private static String selectSpecialCharacters(String key, int freeBytes) {
    return SPECIAL_CHARACTER
        .matcher(key)
        .results()
        .map(MatchResult::group)
        .distinct()
        .sorted(Comparator.comparing(each -> each.charAt(0) >= '!' && each.charAt(0) <= '~'))
        .reduce(
            (selected, next) ->
                selected.length() + next.length() <= freeBytes ? selected + next : selected)
        .orElse("");
  }
}
