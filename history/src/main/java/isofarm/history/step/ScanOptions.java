package isofarm.history.step;

import isofarm.base.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The words {@code [REVERSE] [LIMIT count]} after the range of a SCAN.
 *
 * @param limit the most rows to return; 0 for no limit
 */
public record ScanOptions(boolean isReverse, int limit) {
  public static final ScanOptions NONE = new ScanOptions(false, 0);

  private static final Pattern COUNT = Pattern.compile("[1-9][0-9]{0,8}");

  /** Parses the words of a {@link Request#condition}. */
  public static ScanOptions parseText(String text) {
    return text.isEmpty() ? NONE : parseWords(List.of(text.split(" ", -1)));
  }

  /** Parses {@code words} in any letter case, or throws {@link InvalidInputException}. */
  static ScanOptions parseWords(List<String> words) {
    boolean isReverse = !words.isEmpty() && words.get(0).equalsIgnoreCase("REVERSE");
    List<String> limitWords = words.subList(isReverse ? 1 : 0, words.size());
    if (limitWords.isEmpty()) {
      return new ScanOptions(isReverse, 0);
    } else if (limitWords.size() == 2
        && limitWords.get(0).equalsIgnoreCase("LIMIT")
        && COUNT.matcher(limitWords.get(1)).matches()) {
      return new ScanOptions(isReverse, Integer.parseInt(limitWords.get(1)));
    }
    throw new InvalidInputException(
        "SCAN takes start end [REVERSE] [LIMIT count], with a count from 1 to 999999999, got '"
            + String.join(" ", words)
            + "' after the range");
  }

  public boolean hasLimit() {
    return limit > 0;
  }

  /** Returns whether a scan may return {@code laterKey} after {@code earlierKey}. */
  public boolean isInOrder(String earlierKey, String laterKey) {
    return isReverse ? earlierKey.compareTo(laterKey) > 0 : earlierKey.compareTo(laterKey) < 0;
  }

  List<String> listWords() {
    List<String> words = new ArrayList<>();
    if (isReverse) {
      words.add("REVERSE");
    }
    if (hasLimit()) {
      words.addAll(List.of("LIMIT", Integer.toString(limit)));
    }
    return words;
  }
}
