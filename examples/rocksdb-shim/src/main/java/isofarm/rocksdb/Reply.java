package isofarm.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A RESP2 reply. */
sealed interface Reply {
  /** A status, an error, an integer or nil: one line that starts with its type character. */
  record Line(String text) implements Reply {}

  record Bulk(byte[] bytes) implements Reply {}

  record Array(List<Reply> elements) implements Reply {}

  Reply OK = new Line("+OK");

  static Reply createValue(byte @Nullable [] bytes) {
    return bytes == null ? new Line("$-1") : new Bulk(bytes);
  }

  static Reply createText(String text) {
    return new Bulk(text.getBytes(UTF_8));
  }

  static Reply createTexts(List<String> texts) {
    return new Array(texts.stream().map(Reply::createText).toList());
  }

  static Reply createInteger(long value) {
    return new Line(":" + value);
  }
}
