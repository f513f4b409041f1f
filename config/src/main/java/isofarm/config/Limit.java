package isofarm.config;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.InvalidInputException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A key of {@code target.limits}: a quantity beyond which a correct target may refuse work. */
public enum Limit {
  /** The open connections of one node, including the control connection. */
  CONNECTIONS,
  OPEN_TRANSACTIONS,
  /** The PUT, APPEND and DELETE statements of one transaction. */
  TRANSACTION_WRITES,
  /** The reads and writes of one transaction. */
  TRANSACTION_OPERATIONS,
  /** The bytes of the keys and values that one transaction writes. */
  TRANSACTION_BYTES,
  /** The milliseconds since BEGIN. */
  TRANSACTION_TIME,
  KEY_BYTES,
  VALUE_BYTES,
  SCAN_ROWS;

  static final List<String> KEYS = Arrays.stream(values()).map(Limit::toString).toList();

  long parseValue(String text) {
    return switch (this) {
      case TRANSACTION_TIME -> ScalarParsers.parseTimeout(text).toMillis();
      // Below these sizes, nearly every generated write would be replaced by ROLLBACK.
      case KEY_BYTES -> parseByteCountFrom(text, 14);
      case VALUE_BYTES -> parseByteCountFrom(text, 4);
      case TRANSACTION_BYTES -> parseByteCountFrom(text, 20);
      // Two sessions and the control connection.
      case CONNECTIONS -> parseCountFrom(text, 3);
      case OPEN_TRANSACTIONS -> parseCountFrom(text, 2);
      default -> ScalarParsers.parseCount(text);
    };
  }

  private static long parseByteCountFrom(String text, int minimum) {
    long byteCount = ScalarParsers.parseByteCount(text);
    if (byteCount < minimum) {
      throw new InvalidInputException(
          "generated transactions need at least " + minimum + " bytes, got " + byteCount);
    }
    return byteCount;
  }

  private static int parseCountFrom(String text, int minimum) {
    int count = ScalarParsers.parseCount(text);
    if (count < minimum) {
      throw new InvalidInputException(
          "two concurrent transactions need at least " + minimum + ", got " + count);
    }
    return count;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
