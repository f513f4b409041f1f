package isofarm.target.crash;

import isofarm.history.proof.TargetFailure.Crash;
import isofarm.target.ErrorTexts;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A report without the addresses, values and line numbers that vary between its occurrences.
 *
 * @param message empty for a bare stack trace
 * @param location such as "in f" or "between f and g"; empty if the report names no function
 * @param caller the function that called the one of {@code location}; may be empty
 */
record CrashReport(String message, String location, String caller) {
  /** Functions that fail on behalf of their caller, so that they do not identify a defect. */
  private static final Pattern CHECK_FUNCTION =
      Pattern.compile(
          "(?i)(?:assert|panic|abort|fatal|fail|crash|unreachable|ExceptionalCondition)\\w*$"
              + "|\\b(?:die|bug|check|verify|expect|ensure|require|must)"
              + "_?(?:f|ok|that|true|state|argument|not_?null)?$");

  private static final Pattern NUMBER = Pattern.compile("-?\\b\\d[\\w.]*");

  /** {@code functions} are the target's own, innermost first. */
  static CrashReport fromStack(String message, List<String> functions) {
    List<String> distinct = functions.stream().distinct().toList();
    int count = Math.min(1, distinct.size());
    while (count < distinct.size() && CHECK_FUNCTION.matcher(distinct.get(count - 1)).find()) {
      count++;
    }
    return new CrashReport(
        message,
        count == 0 ? "" : "in " + String.join(" in ", distinct.subList(0, count)),
        count < distinct.size() ? distinct.get(count) : "");
  }

  /** Either access of a race can be the later one, so their order is no part of the report. */
  static CrashReport fromAccesses(String message, List<List<String>> stacks) {
    List<String> functions =
        stacks.stream()
            .filter(stack -> !stack.isEmpty())
            .map(stack -> stack.get(0))
            .distinct()
            .sorted()
            .toList();
    return functions.size() < 2
        ? fromStack(message, functions)
        : new CrashReport(message, "between " + String.join(" and ", functions), "");
  }

  /** Unlike in an error reply, no number is a code. */
  static String maskValues(String message) {
    return NUMBER.matcher(ErrorTexts.maskValues(message)).replaceAll("?");
  }

  /** {@code event} says how isofarm noticed the crash. */
  Crash toCrash(String event, String defaultMessage) {
    String summary = ((message.isEmpty() ? defaultMessage : message) + " " + location).strip();
    return Crash.fromReport(event, summary, caller);
  }
}
