package isofarm.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The standard encodings in which a target may print a secret. */
final class SecretEncodings {
  private static final int BASE64_GROUP_BYTES = 3;

  /** The matcher recurses once for each character with alternatives. */
  private static final int MAX_ESCAPED_LENGTH = 512;

  /** A run of backslashes, or any other character. */
  private static final Pattern UNIT = Pattern.compile("\\\\+|.", Pattern.DOTALL);

  private SecretEncodings() {}

  /** Returns a regex for {@code text} with any of its punctuation escaped as in JSON or a URL. */
  static String createEscapeRegex(String text) {
    List<String> characters =
        UNIT.matcher(text).results().map(unit -> createUnitRegex(unit.group())).toList();
    // An atomic group returns from its recursion. It cannot backtrack, so the literal follows.
    StringBuilder regex = new StringBuilder("(?:");
    for (int start = 0; start < characters.size(); start += MAX_ESCAPED_LENGTH) {
      int end = Math.min(start + MAX_ESCAPED_LENGTH, characters.size());
      regex.append("(?>").append(String.join("", characters.subList(start, end))).append(')');
    }
    return regex.append('|').append(Pattern.quote(text)).append(')').toString();
  }

  /** Two plain backslashes look like an escaped one, so a run of them has one form as a whole. */
  private static String createUnitRegex(String unit) {
    return unit.startsWith("\\")
        ? "(?>(?i:\\\\u005c){%1$s}|(?i:%%5c){%1$s}|\\\\{%2$s}|\\\\{%1$s})"
            .formatted(unit.length(), 2 * unit.length())
        : createCharacterRegex(unit.codePointAt(0));
  }

  private static String createCharacterRegex(int codePoint) {
    String character = Character.toString(codePoint);
    if (codePoint < 0x80 && Character.isLetterOrDigit(codePoint)) {
      return character;
    }
    String unicodeEscape =
        character
            .chars()
            .mapToObj(unit -> "\\\\u" + HexFormat.of().toHexDigits((char) unit))
            .collect(Collectors.joining());
    if (codePoint == '%') {
      // A plain % can precede 25, so this character needs to backtrack.
      return "(?:\\\\u0025|%25|\\\\?%)";
    }
    // The alternatives overlap, so backtracking into them would take exponential time.
    return "(?>(?i:%s|%s)|%s|\\\\?%s%s)"
        .formatted(
            unicodeEscape,
            HexFormat.of().withPrefix("%").formatHex(character.getBytes(UTF_8)),
            Pattern.quote(new String(JsonStringEncoder.getInstance().quoteAsString(character))),
            Pattern.quote(character),
            codePoint == ' ' ? "|\\+" : "");
  }

  /** Returns {@code secret} in hexadecimal and Base64, and URL-decoded. */
  static Set<String> listEncodings(String secret) {
    byte[] bytes = secret.getBytes(UTF_8);
    Set<String> encodings = new HashSet<>();
    encodings.add(
        URLDecoder.decode(
            secret.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8));
    encodings.add(HexFormat.of().formatHex(bytes));
    encodings.add(HexFormat.of().withUpperCase().formatHex(bytes));
    for (Base64.Encoder encoder : List.of(Base64.getEncoder(), Base64.getUrlEncoder())) {
      // Inside a longer text, such as user:password, the secret can start anywhere in a group.
      for (int start = 0; start < Math.min(BASE64_GROUP_BYTES, bytes.length); start++) {
        int lastGroupEnd = bytes.length - (bytes.length - start) % BASE64_GROUP_BYTES;
        for (int end : List.of(lastGroupEnd, bytes.length)) {
          encodings.add(
              encoder.withoutPadding().encodeToString(Arrays.copyOfRange(bytes, start, end)));
        }
      }
    }
    return encodings;
  }
}
