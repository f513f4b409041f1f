package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;

/** Checks and bounds on the values of requests. */
final class Inputs {
  private Inputs() {}

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new ApiException(ErrorCode.INVALID, message);
    }
  }

  static void requireName(String field, String value, int maxLength) {
    require(
        !value.isEmpty() && value.length() <= maxLength,
        field + " must have 1 to " + maxLength + " characters");
  }

  static String keepHead(String text, int maxLength) {
    return text.substring(0, Math.min(text.length(), maxLength));
  }

  static String keepTail(String text, int maxLength) {
    return text.substring(Math.max(0, text.length() - maxLength));
  }
}
