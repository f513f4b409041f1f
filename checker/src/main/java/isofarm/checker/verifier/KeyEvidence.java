package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Cited operations on one key. Constructing it verifies that each of them was observed. */
final class KeyEvidence {
  private static final Pattern AFTER_TERMINATOR =
      Pattern.compile("(?<=" + Request.ELEMENT_TERMINATOR + ")");

  /** The order of one transaction's accesses. */
  static final Comparator<Observation> ACCESS_ORDER =
      Comparator.comparingInt(Observation::operation)
          .thenComparing(access -> access.verb().isWrite());

  private final RecordedHistory history;
  private final List<Observation> cited;
  private final KeyWrites writes;
  private final boolean isList;

  KeyEvidence(KeyIndex keys, List<Observation> cited) {
    require(!cited.isEmpty(), "no operation is cited");
    history = keys.getHistory();
    this.cited = cited;
    String key = cited.get(0).key();
    for (Observation observation : cited) {
      Summary transaction = getTransaction(observation);
      if (!history.listAccesses(observation.transaction(), key).contains(observation)) {
        throw new Rejection("the history does not contain " + observation);
      }
      require(
          observation.verb().isWrite() || transaction.outcome() == Outcome.COMMITTED,
          "a cited read is not committed");
    }
    writes = keys.getWrites(key);
    isList = writes.isList();
  }

  Summary getTransaction(Observation observation) {
    return history.getTransaction(observation.transaction());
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

  KeyWrites getWrites() {
    return writes;
  }

  /** Returns the elements of a list read, or the value of a register read unless it is nil. */
  List<String> listValues(Observation read) {
    String text = read.value();
    if (text == null) {
      return List.of();
    }
    return isList ? List.of(splitElements(text)) : List.of(text);
  }

  /**
   * Returns whether {@code read} shows {@code write}, and no other transaction's write explains
   * that.
   */
  boolean returnsWrite(Observation read, Observation write) {
    if (isList) {
      return listValues(read).contains(write.value());
    }
    return read.value() != null
        && listOwnWrites(read).isEmpty()
        && writes.listProducers(read).contains(write)
        && Set.of(write.transaction()).containsAll(writes.findSources(read));
  }

  /** Returns whether one write, and no other, explains two external non-nil reads of a register. */
  boolean haveSameSource(Observation first, Observation second) {
    List<Observation> producers = writes.listProducers(first);
    if (producers.isEmpty()) {
      // The one writer of the value may follow the end of a cut history.
      return listExternalValues(first).equals(listExternalValues(second));
    }
    return producers.stream()
        .anyMatch(write -> returnsWrite(first, write) && returnsWrite(second, write));
  }

  /** Returns the writes to the key that the transaction of {@code read} made before it. */
  List<Observation> listOwnWrites(Observation read) {
    return history.listAccesses(read.transaction(), read.key()).stream()
        .filter(access -> access.verb().isWrite() && precedes(access, read))
        .toList();
  }

  /**
   * Returns whether both belong to one transaction, in this order. A PUTIF reads before it writes.
   */
  static boolean precedes(Observation first, Observation second) {
    return first.transaction() == second.transaction() && ACCESS_ORDER.compare(first, second) < 0;
  }

  /** Returns whether {@code read} shows the earlier writes of its own transaction. */
  boolean reflectsOwnWrites(Observation read) {
    List<Observation> own = listOwnWrites(read);
    if (!isList) {
      return own.isEmpty() || writes.listProducers(read).contains(own.get(own.size() - 1));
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

  static String[] splitElements(String list) {
    return AFTER_TERMINATOR.split(list);
  }

  boolean isAbsentFromScan(Observation read) {
    return read.verb() == Verb.SCAN && listValues(read).isEmpty();
  }
}
