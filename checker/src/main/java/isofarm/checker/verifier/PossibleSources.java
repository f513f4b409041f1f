package isofarm.checker.verifier;

import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Objects;

/** Finds every write that can explain a read, whatever the order of the versions. */
record PossibleSources(RecordedHistory history) {
  private RecordedHistory.Summary getSummary(Observation observation) {
    return history.getTransaction(observation.transaction());
  }

  boolean isAppendOnly(String key) {
    return history.listWrites(key).stream()
        .allMatch(
            each ->
                each.verb() == Verb.APPEND
                    && KeyWrites.isOneElement(Objects.requireNonNull(each.value())));
  }

  /** Returns the writes to the key of the transactions that began before the reader ended. */
  List<Observation> listEarlierWrites(Observation result) {
    return history.listWrites(result.key()).stream()
        .filter(each -> getSummary(each).start() <= getSummary(result).end())
        .toList();
  }

  /** Returns the writes that may have committed, and whose effect {@code result} shows. */
  List<Observation> listSources(Observation result) {
    String text = result.value();
    List<String> elements =
        text != null && isAppendOnly(result.key())
            ? List.of(KeyEvidence.splitElements(text))
            : null;
    return listEarlierWrites(result).stream()
        .filter(each -> getSummary(each).outcome() != Outcome.ABORTED)
        .filter(
            each -> {
              if (each.verb() != Verb.APPEND || text == null) {
                return Objects.equals(text, each.value());
              }
              String suffix = Objects.requireNonNull(each.value());
              return elements == null ? text.endsWith(suffix) : elements.contains(suffix);
            })
        .toList();
  }

  /** Returns whether {@code read} shows an effect that only a write of {@code transaction} has. */
  boolean hasOnlySourceIn(Observation read, long transaction) {
    List<Observation> sources = listSources(read);
    return sources.stream()
        .anyMatch(each -> each.transaction() == transaction && isOnlySource(each, sources));
  }

  boolean isOnlySource(Observation observed, List<Observation> sources) {
    boolean isList = isAppendOnly(observed.key());
    return sources.stream()
        .allMatch(
            source ->
                source.equals(observed)
                    || (isList && !Objects.equals(source.value(), observed.value())));
  }
}
