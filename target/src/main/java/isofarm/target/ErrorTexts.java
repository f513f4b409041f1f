package isofarm.target;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reduces a target's error text to its template, so that all occurrences of an error are equal. */
public final class ErrorTexts {
  private static final int MAX_INPUT_LENGTH = 1000;
  private static final int MAX_TEMPLATE_LENGTH = 160;

  /** An error class and a SQLSTATE identify the error although they may contain digits. */
  private static final Pattern CODE = Pattern.compile("(?:[A-Z]+ )?[0-9A-Z]{5} ");

  /** Quoted text, which may be truncated, or a word or path that contains a digit or a slash. */
  private static final Pattern VALUE =
      Pattern.compile(
          "\"[^\"]*+\"?|(?<!\\w)b?'[^']*+'?|(?<![^\\s=(\\[])(?=[^\\s=()\\[\\]]*[\\d/])[^\\s=()\\[\\]]++");

  private static final Pattern REPEATED_MASK = Pattern.compile("\\?[?\\s]*\\?");
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private ErrorTexts() {}

  /** Returns one line of ASCII with {@code ?} for each key, value, number, address and path. */
  public static String maskValues(String text) {
    Matcher code = CODE.matcher(text);
    int codeLength = code.lookingAt() ? code.end() : 0;
    String message = text.substring(codeLength, Math.min(text.length(), MAX_INPUT_LENGTH));
    for (Pattern pattern : List.of(VALUE, UNPRINTABLE, REPEATED_MASK)) {
      message = pattern.matcher(message).replaceAll("?");
    }
    String template = text.substring(0, codeLength) + message.replaceAll(" +", " ");
    return template.substring(0, Math.min(template.length(), MAX_TEMPLATE_LENGTH)).strip();
  }
}
