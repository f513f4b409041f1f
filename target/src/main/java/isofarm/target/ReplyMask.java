package isofarm.target;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.history.step.Reply;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces the secrets in a server's messages, before anything truncates or stores them. */
public record ReplyMask(UnaryOperator<String> textMask) {
  /** For an attached server, which isofarm has given no secret. */
  public static final ReplyMask NONE = new ReplyMask(UnaryOperator.identity());

  /** The part of a reply that the protocol defines. It stays even if a secret equals it. */
  private static final Pattern PROTOCOL_PREFIX =
      Pattern.compile("ERR|ABORTED|UNKNOWN|YIELD.*|OK( \\d rows?)?|PONG|SKIPPED|PENDING");

  public static ReplyMask forProcess(@Nullable Server process) {
    return process == null ? NONE : new ReplyMask(process::maskSecrets);
  }

  public String maskText(String text) {
    return textMask.apply(text);
  }

  /** Masks an error or a status. Values stay, because a client may have written them. */
  public Reply maskReply(Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      return new Reply.Failure(maskLine(failure.text()));
    } else if (reply instanceof Reply.Status status && !status.equals(Reply.OK)) {
      return new Reply.Status(maskLine(status.text()));
    }
    return reply;
  }

  /** {@code bytes} and the result have one character for each byte. */
  public String maskBytes(String bytes) {
    if (textMask.equals(NONE.textMask)) {
      return bytes;
    }
    String text = new String(bytes.getBytes(ISO_8859_1), UTF_8);
    String masked = maskText(text);
    return masked.equals(text) ? bytes : new String(masked.getBytes(UTF_8), ISO_8859_1);
  }

  private String maskLine(String line) {
    Matcher prefix = PROTOCOL_PREFIX.matcher(line);
    int prefixLength = prefix.lookingAt() ? prefix.end() : 0;
    String maskedLine = prefixLength == line.length() ? line : maskBytes(line);
    return maskedLine.regionMatches(0, line, 0, prefixLength)
        ? maskedLine
        : line.substring(0, prefixLength) + " " + maskedLine;
  }
}
