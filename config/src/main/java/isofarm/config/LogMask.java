package isofarm.config;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces secrets in a log by their references. It also replaces consecutive lines of a multi-line
 * secret, which remain when a log is truncated or its line terminators are converted.
 */
final class LogMask implements UnaryOperator<String> {
  private record Replacement(int start, int end, String reference) {}

  private final Map<String, String> referencesByText;
  private final Map<String, String> referencesByLine = new HashMap<>();
  private final List<String> texts;
  private final Pattern textPattern;
  private final @Nullable Pattern lineSequencePattern;

  LogMask(Map<String, String> referencesByText) {
    this.referencesByText = referencesByText;
    texts = sortLongestFirst(referencesByText.keySet());
    textPattern =
        Pattern.compile(
            texts.stream().map(LogMask::createTextRegex).collect(joining(")|(", "(", ")")));
    for (String text : texts) {
      List<String> lines = text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
      if (lines.size() > 1) {
        String reference = requireNonNull(referencesByText.get(text));
        lines.forEach(line -> referencesByLine.putIfAbsent(line, reference));
      }
    }
    String anyLine =
        sortLongestFirst(referencesByLine.keySet()).stream()
            .map(Pattern::quote)
            .collect(joining("|"));
    lineSequencePattern =
        referencesByLine.isEmpty()
            ? null
            : Pattern.compile("(" + anyLine + ")(?:\\h*+[\\r\\n]\\s*+(?:" + anyLine + "))++");
  }

  private static List<String> sortLongestFirst(Collection<String> texts) {
    return texts.stream().sorted(Comparator.comparingInt(String::length).reversed()).toList();
  }

  private static String createTextRegex(String text) {
    String regex = SecretEncodings.createEscapeRegex(text);
    return text.length() < Secrets.MIN_MASKED_LENGTH ? "(?<!\\w)" + regex + "(?!\\w)" : regex;
  }

  /** Both patterns search the original log, so that no replacement can hide another's match. */
  @Override
  public String apply(String log) {
    List<Replacement> replacements = new ArrayList<>();
    for (Matcher match = textPattern.matcher(log); match.find(); ) {
      String text = texts.get(Secrets.findMatchedGroup(match) - 1);
      replacements.add(
          new Replacement(match.start(), match.end(), requireNonNull(referencesByText.get(text))));
    }
    if (lineSequencePattern != null) {
      for (Matcher match = lineSequencePattern.matcher(log); match.find(); ) {
        if (match.end() - match.start() >= Secrets.MIN_MASKED_LENGTH) {
          String reference = requireNonNull(referencesByLine.get(match.group(1)));
          replacements.add(new Replacement(match.start(), match.end(), reference));
        }
      }
    }
    if (replacements.isEmpty()) {
      return log;
    }
    replacements.sort(Comparator.comparingInt(Replacement::start));
    StringBuilder masked = new StringBuilder();
    int offset = 0;
    for (Replacement replacement : replacements) {
      if (replacement.start() >= offset) {
        masked.append(log, offset, replacement.start()).append(replacement.reference());
      }
      offset = Math.max(offset, replacement.end());
    }
    return masked.append(log, offset, log.length()).toString();
  }
}
