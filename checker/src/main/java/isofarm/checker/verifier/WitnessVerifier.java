package isofarm.checker.verifier;

import static isofarm.checker.verifier.KeyEvidence.precedes;
import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Verifies a violation that has no cycle. */
final class WitnessVerifier {
  private final RecordedHistory history;
  private final KeyEvidence evidence;
  private final Anomaly anomaly;

  WitnessVerifier(KeyIndex keys, Anomaly anomaly) {
    this.anomaly = anomaly;
    history = keys.getHistory();
    evidence = new KeyEvidence(keys, anomaly.proof().observations());
  }

  void verifyWitness(ConsistencyModel checkedModel) {
    ConsistencyModel model =
        LevelVerifier.findPromisedModel(history, getCited(0).transaction(), checkedModel);
    require(anomaly.signature().equals(anomaly.anomaly()), "the signature does not match the name");
    boolean isShown =
        switch (anomaly.anomaly()) {
          case "aborted-read" -> hasForm("G1a", "wr") && showsAbortedRead();
          case "intermediate-read" -> hasForm("G1b", "wwr") && showsIntermediateRead();
          case "dirty-update" -> hasForm("dirty-update", "wwr") && showsDirtyUpdate();
          case "internal" -> hasForm("internal", "wr") && showsInternal() && hasWrittenValue();
          case "read-after-delete", "read-after-put" ->
              showsInvisibleWrite(model)
                  && forbidsPhantoms(model)
                  && forbidsPhantoms(anomaly.weakestViolatedModel());
          case "append-after-delete", "append-after-read" ->
              hasForm("internal", anomaly.anomaly().equals("append-after-read") ? "rwr" : "wwr")
                  && showsAppendToOtherValue()
                  && forbidsPhantoms(model)
                  && forbidsPhantoms(anomaly.weakestViolatedModel());
          case "changed-reread" ->
              hasForm("internal", "rr")
                  && showsChangedReread(model)
                  && showsChangedReread(anomaly.weakestViolatedModel());
          case "future-read" -> hasForm("future-read", "rw") && showsFutureRead();
          case "duplicate-elements" -> hasForm("duplicate-elements", "r") && showsDuplicate();
          case "garbage-read" -> hasForm("garbage-read", "r") && showsGarbage();
          case "incompatible-order" -> hasForm("incompatible-order", "rr") && showsFork();
          case "reordered-appends" -> hasForm("incompatible-order", "wwr") && showsReordering();
          case "lost-append" ->
              hasForm("lost-append", "wwr")
                  && showsLostAppend(model)
                  && showsLostAppend(anomaly.weakestViolatedModel());
          default -> false;
        };
    require(isShown, "the cited operations do not show " + anomaly.anomaly());
  }

  private boolean hasForm(String adyaClass, String shape) {
    evidence.requireShape(shape);
    return anomaly.adyaClass().equals(adyaClass);
  }

  private Observation getCited(int index) {
    return evidence.getCited(index);
  }

  private Outcome getOutcome(int index) {
    return evidence.getTransaction(getCited(index)).outcome();
  }

  /** Returns the position of a cited write's value in the third cited operation, or -1. */
  private int findPosition(int writeIndex) {
    String value = getCited(writeIndex).value();
    return value == null ? -1 : evidence.listExternalValues(getCited(2)).indexOf(value);
  }

  private boolean areCertainWritesInOrder() {
    return precedes(getCited(0), getCited(1))
        && !evidence.getTransaction(getCited(0)).hasFailedWrite();
  }

  private boolean showsAbortedRead() {
    return getOutcome(0) == Outcome.ABORTED && evidence.returnsWrite(getCited(1), getCited(0));
  }

  private boolean showsIntermediateRead() {
    List<String> version = evidence.listExternalValues(getCited(2));
    return areCertainWritesInOrder()
        && getCited(0).transaction() != getCited(2).transaction()
        && !version.isEmpty()
        && (evidence.isList()
            ? version.get(version.size() - 1).equals(getCited(0).value())
            : evidence.returnsWrite(getCited(2), getCited(0))
                && evidence.getWrites().findSources(getCited(2)).isEmpty());
  }

  private boolean showsDirtyUpdate() {
    return evidence.isList()
        && getOutcome(0) == Outcome.ABORTED
        && getOutcome(1) == Outcome.COMMITTED
        && findPosition(0) >= 0
        && evidence.listExternalValues(getCited(2)).lastIndexOf(getCited(1).value())
            > findPosition(0);
  }

  private boolean showsInternal() {
    return precedes(getCited(0), getCited(1)) && !evidence.reflectsOwnWrites(getCited(1));
  }

  private boolean showsInvisibleWrite(ConsistencyModel model) {
    if (anomaly.anomaly().equals("read-after-delete") != (getCited(0).value() == null)) {
      return false;
    }
    return history.isUnchangedWrite(getCited(0).transaction(), getCited(0).operation())
        ? hasForm("internal", "rr") && showsChangedReread(model)
        : hasForm("internal", "wr") && showsInternal() && !hasWrittenValue();
  }

  private boolean hasWrittenValue() {
    return evidence.listOwnWrites(getCited(1)).stream().anyMatch(write -> write.value() != null);
  }

  private static boolean forbidsPhantoms(ConsistencyModel model) {
    return model.implies(ConsistencyModel.SNAPSHOT_ISOLATION);
  }

  private boolean showsChangedReread(ConsistencyModel model) {
    boolean isPhantom =
        Stream.of(getCited(0), getCited(1))
            .anyMatch(
                read ->
                    evidence.isAbsentFromScan(read)
                        || LevelVerifier.allowsPhantom(history, read, model));
    return precedes(getCited(0), getCited(1))
        && !evidence
            .listExternalValues(getCited(0))
            .equals(evidence.listExternalValues(getCited(1)))
        && (model.implies(ConsistencyModel.READ_ATOMIC)
            || (!isPhantom && model == ConsistencyModel.REPEATABLE_READ));
  }

  private boolean showsFutureRead() {
    return precedes(getCited(0), getCited(1)) && evidence.returnsWrite(getCited(0), getCited(1));
  }

  private boolean showsDuplicate() {
    List<String> values = evidence.listValues(getCited(0));
    return new HashSet<>(values).size() < values.size();
  }

  private boolean showsGarbage() {
    return evidence.isList()
        ? !evidence.getWrites().containsElements(evidence.listValues(getCited(0)))
        : evidence.getWrites().listProducers(getCited(0)).isEmpty() && getCited(0).value() != null;
  }

  private boolean showsFork() {
    List<String> first = evidence.listExternalValues(getCited(0));
    List<String> second = evidence.listExternalValues(getCited(1));
    int length = Math.min(first.size(), second.size());
    return !first.subList(0, length).equals(second.subList(0, length))
        && (evidence.isList() || evidence.haveSameSource(getCited(0), getCited(1)));
  }

  private boolean showsReordering() {
    return evidence.isList()
        && areCertainWritesInOrder()
        && findPosition(1) >= 0
        && (findPosition(0) < 0 || findPosition(0) > findPosition(1));
  }

  private boolean showsLostAppend(ConsistencyModel model) {
    require(
        LevelVerifier.findPromisedModel(history, getCited(1).transaction(), model)
            .implies(ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION),
        "lost-append needs session order, which "
            + model
            + " does not promise for these transactions");
    return evidence.isList()
        && getOutcome(0) == Outcome.COMMITTED
        && evidence
            .getTransaction(getCited(0))
            .precedesInSession(evidence.getTransaction(getCited(1)))
        && evidence.returnsWrite(getCited(2), getCited(1))
        && !evidence.returnsWrite(getCited(2), getCited(0));
  }

  private boolean showsAppendToOtherValue() {
    Observation append = getCited(1);
    Observation read = getCited(2);
    String expected = Objects.requireNonNullElse(getCited(0).value(), "");
    for (Observation write : evidence.listOwnWrites(append)) {
      expected =
          (write.verb() == Verb.APPEND ? expected : "")
              + Objects.requireNonNullElse(write.value(), "");
    }
    List<Observation> ownWrites = evidence.listOwnWrites(read);
    boolean readsAppend =
        ownWrites.isEmpty()
            ? evidence.returnsWrite(read, append)
            : ownWrites.get(ownWrites.size() - 1).equals(append);
    return (getCited(0).verb().isRead()
            ? evidence.listOwnWrites(getCited(0)).isEmpty()
            : getCited(0).verb() == Verb.DELETE)
        && !evidence.isList()
        && append.verb() == Verb.APPEND
        && areCertainWritesInOrder()
        && readsAppend
        && !(expected + append.value()).equals(read.value());
  }
}
