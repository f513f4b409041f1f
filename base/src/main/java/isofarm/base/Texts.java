package isofarm.base;

/** Operations that keep a string well-formed UTF-16. */
public final class Texts {
  private Texts() {}

  public static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE);
      }
    }
    return false;
  }

  /**
   * Returns the longest prefix of at most {@code maxLength} chars that splits no surrogate pair.
   */
  public static String keepHead(String text, int maxLength) {
    int end = Math.min(text.length(), maxLength);
    return text.substring(0, splitsSurrogatePair(text, end) ? end - 1 : end);
  }

  /**
   * Returns the longest suffix of at most {@code maxLength} chars that splits no surrogate pair.
   */
  public static String keepTail(String text, int maxLength) {
    int start = Math.max(0, text.length() - maxLength);
    return text.substring(splitsSurrogatePair(text, start) ? start + 1 : start);
  }

  private static boolean splitsSurrogatePair(String text, int index) {
    return index > 0
        && index < text.length()
        && Character.isSurrogatePair(text.charAt(index - 1), text.charAt(index));
  }
}
