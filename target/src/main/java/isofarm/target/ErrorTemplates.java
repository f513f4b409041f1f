package isofarm.target;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Learns which words of one build's errors vary, such as a page number or a random name, so that
 * its sightings have few fingerprint keys (journal/bug-limits-4.md). Thread-safe.
 */
public final class ErrorTemplates {
  /** Matches one word or, at the end of a text, all remaining characters. */
  public static final String WILDCARD = "{any}";

  public static final String WORD = "[\\w?]+";
  private static final Pattern TOKEN = Pattern.compile(WORD + "|.");
  private static final Predicate<String> NUMBER = Pattern.compile("[\\d?]+").asMatchPredicate();
  private static final int MAXIMUM_VARYING_COUNT = 3;

  /** A longer text may be truncated, at a word that depends on the length of the varying ones. */
  private static final int COMPARED_LENGTH = 140;

  /** This many texts of one template stay distinct at their first occurrence. */
  private static final int FIRST_TEXT_COUNT = 8;

  /** Up to this many, a text of that template becomes distinct when it recurs, as a code does. */
  private static final int MAX_TEXT_COUNT = 32;

  private static final int MAX_DISTINCT_COUNT = 1024;

  /** Among more, the values of a varying number would often recur by chance. */
  private static final int MAX_MERGED_COUNT = 64;

  /** All sets have their oldest text first. */
  private final Map<String, Set<String>> distinctTextsByVerb = new HashMap<>();

  private final Set<String> mergedTexts = new LinkedHashSet<>();

  /**
   * Counts an occurrence of {@code text}, and returns it or the template that stands for it. Only
   * the errors of the same {@code verb} show that a word varies.
   */
  public synchronized String generalizeText(String verb, String text) {
    if (distinctTextsByVerb.values().stream().anyMatch(texts -> texts.contains(text))) {
      return text;
    }
    Set<String> distinctTexts =
        distinctTextsByVerb.computeIfAbsent(verb, unused -> new LinkedHashSet<>());
    Map.Entry<String, List<String>> template = findTemplate(text, distinctTexts).orElse(null);
    if (template == null
        || (template.getValue().size() < MAX_TEXT_COUNT && mergedTexts.contains(text))) {
      addText(distinctTexts, text, MAX_DISTINCT_COUNT);
      return text;
    }
    addText(mergedTexts, text, MAX_MERGED_COUNT);
    return template.getKey();
  }

  /** Returns a template of {@code text} whose words vary, with its distinct texts. */
  private static Optional<Map.Entry<String, List<String>>> findTemplate(
      String text, Set<String> distinctTexts) {
    Map<String, List<String>> textsByTemplate = new TreeMap<>();
    for (String other : distinctTexts) {
      mergeTexts(List.of(text, other))
          .filter(unused -> !replacesNumberByWord(text, other))
          .ifPresent(
              template ->
                  textsByTemplate
                      .computeIfAbsent(template, unused -> new ArrayList<>())
                      .add(other));
    }
    return textsByTemplate.entrySet().stream()
        .filter(entry -> hasVaryingWords(entry.getKey(), entry.getValue()))
        .max(Comparator.comparingInt(entry -> entry.getValue().size()));
  }

  /** Returns whether the first word in which the texts differ is a number in only one of them. */
  private static boolean replacesNumberByWord(String first, String second) {
    List<String> firstTokens = splitTokens(first);
    List<String> secondTokens = splitTokens(second);
    int index = Arrays.mismatch(firstTokens.toArray(), secondTokens.toArray());
    return index < Math.min(firstTokens.size(), secondTokens.size())
        && NUMBER.test(firstTokens.get(index)) != NUMBER.test(secondTokens.get(index));
  }

  private static List<String> splitTokens(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Returns whether enough of {@code texts} differ from each other at every wildcard. */
  private static boolean hasVaryingWords(String template, List<String> texts) {
    List<String> differingTexts = new ArrayList<>();
    for (String text : texts) {
      if (differingTexts.stream()
          .allMatch(other -> mergeTexts(List.of(text, other)).equals(Optional.of(template)))) {
        differingTexts.add(text);
      }
      if (differingTexts.size() == FIRST_TEXT_COUNT) {
        return true;
      }
    }
    return false;
  }

  private static void addText(Set<String> texts, String text, int maxCount) {
    texts.add(text);
    if (texts.size() > maxCount) {
      texts.remove(texts.iterator().next());
    }
  }

  /** Returns the template of {@code texts}, if they differ only in a few words. */
  public static Optional<String> mergeTexts(List<String> texts) {
    List<List<String>> tokenLists = texts.stream().map(ErrorTemplates::splitTokens).toList();
    int tokenCount = tokenLists.stream().mapToInt(List::size).max().orElseThrow();
    StringBuilder template = new StringBuilder();
    int varyingCount = 0;
    for (int index = 0; index < tokenCount; index++) {
      List<String> variants = listDistinctTokens(tokenLists, index);
      boolean isWord = variants.stream().allMatch(token -> token.matches(WORD));
      if (isWord && template.length() >= COMPARED_LENGTH && varyingCount > 0) {
        return Optional.of(template + WILDCARD);
      } else if (variants.size() > 1 && (!isWord || ++varyingCount > MAXIMUM_VARYING_COUNT)) {
        return Optional.empty();
      }
      template.append(variants.size() > 1 ? WILDCARD : variants.get(0));
    }
    return Optional.of(template.toString());
  }

  private static List<String> listDistinctTokens(List<List<String>> tokenLists, int index) {
    return tokenLists.stream()
        .map(tokens -> index < tokens.size() ? tokens.get(index) : "")
        .distinct()
        .toList();
  }
}
