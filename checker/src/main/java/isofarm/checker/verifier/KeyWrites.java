package isofarm.checker.verifier;

import isofarm.checker.verifier.RecordedHistory.Summary;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes of all transactions to one key. */
final class KeyWrites {
  /**
   * The state of the key after one write.
   *
   * @param text the value, or null if the key is absent; if {@code isSuffix}, only its end
   * @param mayBeCommitted whether the write's transaction may have committed this state
   */
  private record State(
      Observation write, @Nullable String text, boolean isSuffix, boolean mayBeCommitted) {}

  private final Map<Optional<String>, List<State>> statesOfValue = new HashMap<>();
  private final List<State> suffixStates = new ArrayList<>();
  private final Set<String> values = new HashSet<>();
  private boolean isList = true;

  KeyWrites(RecordedHistory history, String key) {
    List<Observation> writes = history.listWrites(key);

    State state = null;
    Set<Long> valueWriters = new HashSet<>();
    for (int index = 0; index < writes.size(); index++) {
      Observation write = writes.get(index);
      Summary writer = history.getTransaction(write.transaction());
      String text = write.value();
      boolean isSuffix = write.verb() == Verb.APPEND;
      isList &= isSuffix && text != null && isOneElement(text) && values.add(text);
      // Until a transaction writes a value, its deletes may have found no row to lock.
      boolean holdsRow = text != null && !valueWriters.add(write.transaction());
      if (isSuffix && state != null && holdsRow && !writer.hasFailedWrite()) {
        text = state.text == null ? text : state.text + text;
        isSuffix = state.isSuffix;
      }
      boolean isLast =
          index + 1 == writes.size() || writes.get(index + 1).transaction() != write.transaction();
      state =
          new State(
              write,
              text,
              isSuffix,
              writer.outcome() != Outcome.ABORTED && (isLast || writer.hasFailedWrite()));
      if (isSuffix) {
        suffixStates.add(state);
      } else {
        statesOfValue
            .computeIfAbsent(Optional.ofNullable(text), unused -> new ArrayList<>())
            .add(state);
      }
    }
  }

  static boolean isOneElement(String suffix) {
    return !suffix.isEmpty() && suffix.indexOf(Request.ELEMENT_TERMINATOR) == suffix.length() - 1;
  }

  /** Returns whether every write appends one element that no other write appends. */
  boolean isList() {
    return isList;
  }

  /** Returns whether each of {@code elements} is appended to this list. */
  boolean containsElements(List<String> elements) {
    return values.containsAll(elements);
  }

  private Stream<State> findStates(Observation read) {
    String value = read.value();
    return Stream.concat(
        statesOfValue.getOrDefault(Optional.ofNullable(value), List.of()).stream(),
        suffixStates.stream()
            .filter(state -> value != null && state.text != null && value.endsWith(state.text)));
  }

  /** Returns the writes directly after which the key can have the result of {@code read}. */
  List<Observation> listProducers(Observation read) {
    return findStates(read).map(State::write).toList();
  }

  /** Returns the other transactions that may have committed the result of {@code read}. */
  Set<Long> findSources(Observation read) {
    return findStates(read)
        .filter(State::mayBeCommitted)
        .map(state -> state.write.transaction())
        .filter(id -> id != read.transaction())
        .collect(Collectors.toSet());
  }
}
