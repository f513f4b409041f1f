package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Summarizes the writes of each cited key once, however many edges cite it. */
final class KeyIndex {
  /**
   * The writes of all transactions to one key.
   *
   * @param deleters the transactions that may have left the key deleted
   */
  record KeyWrites(boolean isList, Set<String> values, Set<Long> deleters) {}

  private final RecordedHistory history;
  private final Map<String, KeyWrites> writesOfKey = new HashMap<>();

  KeyIndex(RecordedHistory history) {
    this.history = history;
  }

  RecordedHistory getHistory() {
    return history;
  }

  /** Rejects a key whose writes do not identify their versions. */
  KeyWrites getWrites(String key) {
    return writesOfKey.computeIfAbsent(key, this::summarizeWrites);
  }

  private KeyWrites summarizeWrites(String key) {
    List<Observation> writes = history.listWrites(key);
    boolean isList = writes.isEmpty() || writes.get(0).verb() == Verb.APPEND;
    Set<String> values = new HashSet<>();
    Set<Long> deleters = new HashSet<>();
    for (Observation write : writes) {
      require(isList == (write.verb() == Verb.APPEND), "the key is both a list and a register");
      require(write.value() == null || values.add(write.value()), "a written value is not unique");
      require(!isList || isOneElement(write), "an appended suffix is not one element");
      Outcome outcome = history.getTransaction(write.transaction()).outcome();
      if (write.verb() == Verb.DELETE && outcome != Outcome.ABORTED) {
        deleters.add(write.transaction());
      } else if (outcome == Outcome.COMMITTED) {
        deleters.remove(write.transaction());
      }
    }
    return new KeyWrites(isList, values, deleters);
  }

  private static boolean isOneElement(Observation append) {
    String suffix = Objects.requireNonNullElse(append.value(), "");
    return !suffix.isEmpty() && suffix.indexOf(Request.ELEMENT_TERMINATOR) == suffix.length() - 1;
  }
}
