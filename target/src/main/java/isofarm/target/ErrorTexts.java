package isofarm.target;

import isofarm.base.Texts;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reduces a target's error text to its template, so that all occurrences of an error are equal. */
public final class ErrorTexts {
  private static final int MAX_INPUT_LENGTH = 1000;
  private static final int MAX_TEMPLATE_LENGTH = 160;

  /** A number that is all the detail of a failure, as in "commit failed (2101)". */
  private static final Pattern FAILURE_CODE =
      Pattern.compile(
          "(?i:failed|failure|exception|refused|rejected|aborted)(?: ?[(\\[]|: | with )-?\\d{3,6}(?=[)\\],;]|: |\\.?$)");

  /**
   * An error code, with the text that marks it as one: a number or SQLSTATE that starts the
   * message, a number after a word such as "code", or a vendor's code such as ORA-00600 or E11000.
   */
  private static final String CODE =
      "^(?:-?[A-Z]+ )?(?:[\\w.$]+: )?[\\[(]?(?:[0-9A-Z]{5}|\\d{3,6})(?![\\w.-])"
          + "|\"?\\b(?i:(?:err(?:or)?_?|status_?)?code|err(?:or|no)?|status|sqlstate)\"?[ =:#(\\[]{1,3}"
          + "(?:\"[0-9A-Z]{1,6}\"|-?[0-9A-Z]{1,6}(?![\\w-]))(?<!^ERR \\d{1,2})"
          + "|(?<![\\w-])(?:[A-Z]{2,5}-|E)\\d{4,5}\\b";

  /**
   * Quoted text, which may be truncated, or a word or path that contains a digit, a slash or the
   * reference of a secret.
   */
  private static final String VALUE =
      "\"[^\"]*+\"?|(?<!\\w)b?'[^']*+'?|(?<![^\\s=(\\[])(?!\\{\")(?=[^\\s=()\\[\\]]*(?:[\\d/]|\\{secret:))[^\\s=()\\[\\]]++"
          // A number in JSON without spaces.
          + "|(?<=\":)-?\\d[\\d.]*";

  private static final Pattern TOKEN =
      Pattern.compile("(" + CODE + "|" + FAILURE_CODE + ")|" + VALUE);

  /** Quoted text that is a message, not a key or value: several words, or a capitalized name. */
  private static final Pattern QUOTED_MESSAGE =
      Pattern.compile("([\"'])(.*\\b[A-Za-z]{2,} [A-Za-z]{2,}\\b.*|[A-Z][A-Za-z_]{4,})\\1");

  private static final Pattern KEY_MENTION =
      Pattern.compile("(\\b(?i:key|row)[ =:]{1,2})([^\\s=()\\[\\]]+)");

  private static final Pattern LIMIT =
      Pattern.compile(
          "(?i)too[ _-]?(large|long|big|many|old)|transaction.{0,20}(expired|timed[ _-]?out)"
              + "|(exceed|reach|than).{0,40}(limit|max|quota)|(limit|max|quota).{0,40}(exceed|reach)");

  private static final Pattern REPEATED_MASK = Pattern.compile("\\?[?\\s]*\\?");
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private ErrorTexts() {}

  /**
   * Returns one line of ASCII with {@code ?} for each key, value, number, address and path. Error
   * codes and quoted messages stay, because they distinguish one error from another.
   */
  public static String maskValues(String text) {
    String template = maskTokens(Texts.keepHead(text, MAX_INPUT_LENGTH));
    for (Pattern pattern : List.of(UNPRINTABLE, REPEATED_MASK)) {
      template = pattern.matcher(template).replaceAll("?");
    }
    template = template.replaceAll(" +", " ");
    return Texts.keepHead(template, MAX_TEMPLATE_LENGTH).strip();
  }

  /**
   * Like {@link #maskValues}, for the error of a statement on {@code key}. A key without a digit
   * looks like a word, so it is masked only after a word such as "key".
   */
  public static String maskValues(String text, String key) {
    return KEY_MENTION
        .matcher(maskValues(text))
        .replaceAll(
            mention ->
                Matcher.quoteReplacement(
                    mention.group(2).equals(key) ? mention.group(1) + "?" : mention.group()));
  }

  /** Returns {@code template} without the codes that only follow a word such as "failed". */
  public static String maskFailureCodes(String template) {
    return FAILURE_CODE
        .matcher(template)
        .replaceAll(code -> code.group().replaceAll("-?\\d+", "?"));
  }

  private static String maskTokens(String text) {
    return TOKEN
        .matcher(text)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    token.group(1) != null ? token.group() : maskValue(token.group())));
  }

  private static String maskValue(String value) {
    Matcher message = QUOTED_MESSAGE.matcher(value);
    return message.matches()
        ? message.group(1) + maskTokens(message.group(2)) + message.group(1)
        : "?";
  }

  /**
   * Returns whether {@code text} says that a limit was reached, as "transaction too large" does.
   */
  public static boolean namesLimit(String text) {
    return LIMIT.matcher(text).region(0, Math.min(text.length(), MAX_INPUT_LENGTH)).find();
  }
}
