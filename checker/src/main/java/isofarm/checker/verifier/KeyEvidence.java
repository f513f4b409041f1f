package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Cited operations on one key. Constructing it verifies that each of them was observed. */
final class KeyEvidence {
  private final RecordedHistory history;
  private final List<Observation> cited;
  private final List<Observation> writes;
  private final boolean isList;

  KeyEvidence(RecordedHistory history, List<Observation> cited) {
    require(!cited.isEmpty(), "no operation is cited");
    this.history = history;
    this.cited = cited;
    String key = cited.get(0).key();
    for (Observation observation : cited) {
      Summary transaction = getTransaction(history, observation.transaction());
      require(
          history.listAccesses(observation.transaction(), key).contains(observation),
          "the history does not contain " + observation);
      require(
          observation.verb().isWrite() || transaction.outcome() == Outcome.COMMITTED,
          "a cited read is not committed");
    }
    writes = history.listWrites(key);
    isList = writes.stream().allMatch(write -> write.verb() == Verb.APPEND);
    Set<String> values = new HashSet<>();
    for (Observation write : writes) {
      require(isList == (write.verb() == Verb.APPEND), "the key is both a list and a register");
      require(write.value() == null || values.add(write.value()), "a written value is not unique");
      require(!isList || isOneElement(write), "an appended suffix is not one element");
    }
  }

  private static boolean isOneElement(Observation append) {
    String suffix = Objects.requireNonNullElse(append.value(), "");
    return !suffix.isEmpty() && suffix.indexOf(Request.ELEMENT_TERMINATOR) == suffix.length() - 1;
  }

  static Summary getTransaction(RecordedHistory history, long id) {
    Summary transaction = history.findTransaction(id);
    if (transaction == null) {
      throw new Rejection("the history has no transaction " + id);
    }
    return transaction;
  }

  Summary getTransaction(Observation observation) {
    return getTransaction(history, observation.transaction());
  }

  /** Requires the cited operations to be reads (r) and writes (w) as {@code pattern} spells. */
  void requireShape(String pattern) {
    StringBuilder shape = new StringBuilder();
    cited.forEach(observation -> shape.append(observation.verb().isWrite() ? 'w' : 'r'));
    require(pattern.contentEquals(shape), "expected evidence " + pattern + ", got " + shape);
  }

  Observation getCited(int index) {
    return cited.get(index);
  }

  boolean isList() {
    return isList;
  }

  List<Observation> listWrites() {
    return writes;
  }

  /** Returns the elements of a list read, or the value of a register read unless it is nil. */
  List<String> listValues(Observation read) {
    String text = read.value();
    if (text == null || (isList && text.isEmpty() && !writes.isEmpty())) {
      return List.of();
    }
    return isList ? List.of(text.split("(?<=" + Request.ELEMENT_TERMINATOR + ")")) : List.of(text);
  }

  boolean returnsWrite(Observation read, Observation write) {
    return write.value() != null && listValues(read).contains(write.value());
  }

  /** Returns the writes to the key that the transaction of {@code read} made before it. */
  List<Observation> listOwnWrites(Observation read) {
    return writes.stream().filter(write -> precedes(write, read)).toList();
  }

  /** Returns whether both belong to one transaction, in this order. */
  static boolean precedes(Observation first, Observation second) {
    return first.transaction() == second.transaction() && first.operation() < second.operation();
  }

  /** Returns whether {@code read} shows the earlier writes of its own transaction. */
  boolean reflectsOwnWrites(Observation read) {
    List<Observation> own = listOwnWrites(read);
    if (!isList) {
      return own.isEmpty() || Objects.equals(own.get(own.size() - 1).value(), read.value());
    }
    List<String> values = listValues(read);
    return own.size() <= values.size()
        && values
            .subList(values.size() - own.size(), values.size())
            .equals(own.stream().map(Observation::value).toList());
  }

  /** Returns the version of other transactions that {@code read} observed. */
  List<String> listExternalValues(Observation read) {
    int ownCount = listOwnWrites(read).size();
    require(isList ? reflectsOwnWrites(read) : ownCount == 0, "a cited read is not external");
    List<String> values = listValues(read);
    return new ArrayList<>(values.subList(0, values.size() - ownCount));
  }

  boolean isAbsentFromScan(Observation read) {
    return read.verb() == Verb.SCAN && listValues(read).isEmpty();
  }
}
