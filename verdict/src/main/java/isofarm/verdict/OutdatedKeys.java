package isofarm.verdict;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The keys that some causes with a fault had up to format 5. */
final class OutdatedKeys {
  private static final String TIME_OR_VOLUME =
      "sleep|long-value|many-writes|large-transaction|many-operations";

  private static final Pattern FAULT_CONDITIONS =
      Pattern.compile("(\\+fault:[^+]+|\\+unreachable-node)+(\\+repeated-fault)?");

  private OutdatedKeys() {}

  /** Returns the other keys that the schedules of a listed finding can get now. */
  static Stream<String> streamSuccessors(FindingHistory listed, FindingIndex findings) {
    String key = FindingIndex.formatKey(listed.finding);
    String shortKey = removeImpliedConditions(key);
    // These keys existed before. One that an old campaign has shown needs a muting of its own.
    Stream<String> renamedKeys =
        streamFaultedReadKeys(shortKey)
            .filter(unused -> listed.origin.hasOutdatedKeys())
            .filter(
                renamed ->
                    findings.listByKey(renamed).stream()
                        .noneMatch(each -> each.origin.hasOutdatedKeys()));
    return Stream.concat(Stream.of(shortKey), renamedKeys).filter(each -> !each.equals(key));
  }

  /** Beside a fault, these conditions are now variants. */
  private static String removeImpliedConditions(String key) {
    String successor = key.contains("+fault:") ? removeConditions(key, TIME_OR_VOLUME) : key;
    return key.contains("+fault:hold-")
        ? removeConditions(successor, "race:overlapping-steps")
        : successor;
  }

  /**
   * A longer fault can now replace a used session. A BEGIN in the fault, or a read during a peer's
   * restart, counts as a read during the fault.
   */
  private static Stream<String> streamFaultedReadKeys(String key) {
    return Stream.of(key, removeConditions(key, "reused-session"))
        .filter(each -> FAULT_CONDITIONS.matcher(each).find())
        .flatMap(
            each ->
                Stream.of(
                    each,
                    FAULT_CONDITIONS
                        .matcher(removeConditions(each, "read-during-fault"))
                        .replaceFirst("$0+read-during-fault")));
  }

  private static String removeConditions(String key, String namePattern) {
    return key.replaceAll("\\+(" + namePattern + ")(?=\\+|$)", "");
  }
}
