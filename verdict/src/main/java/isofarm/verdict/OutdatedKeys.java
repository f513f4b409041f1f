package isofarm.verdict;

import java.util.Optional;

/** Up to format 5, a cause with a fault also had conditions in its key that are now variants. */
final class OutdatedKeys {
  private static final String TIME_OR_VOLUME =
      "sleep|long-value|many-writes|large-transaction|many-operations";

  private OutdatedKeys() {}

  /** Returns the key that the schedules of {@code key} get now, if that is another. */
  static Optional<String> findSuccessor(String key) {
    String successor = key.contains("+fault:") ? removeConditions(key, TIME_OR_VOLUME) : key;
    if (key.contains("+fault:hold-")) {
      successor = removeConditions(successor, "race:overlapping-steps");
    }
    return Optional.of(successor).filter(each -> !each.equals(key));
  }

  private static String removeConditions(String key, String namePattern) {
    return key.replaceAll("\\+(" + namePattern + ")(?=\\+|$)", "");
  }
}
