package isofarm.shrinker;

import isofarm.checker.Checker;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.shrinker.edit.ProofMapping;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides whether a replay reproduces the anomaly of a reference recording. */
final class AnomalyMatcher implements ReplayMatcher {
  /** What a replay must have in common with the reference. */
  enum Criterion {
    /** The signature, on any transactions. This is the definition of "reproduced". */
    SIGNATURE,
    /** The anomaly type, on any transactions. 1-minimality is defined by this. */
    TYPE,
    /** The anomaly type on the reference's own transactions, so that the cause stays the same. */
    OWN_TYPE,
    /** Any anomaly on the reference's own transactions. */
    OWN_TRANSACTIONS,
    /**
     * A cycle of read and write edges through one of the reference's transactions, while the
     * reference's proof holds. The checker reports that cycle instead of a violation with no cycle.
     */
    SUBSUMING_CYCLE
  }

  private static final Reply UNKNOWN_OUTCOME = new Reply.Failure("UNKNOWN");

  /** In a history of up to this many steps, no transaction is masked to find a cycle. */
  private static final int UNMASKED_STEP_LIMIT = 100;

  private final ConsistencyModel model;
  private final Recording referenceRecording;
  private final Anomaly reference;
  private final IntSet ownTransactionIds;
  private final Criterion criterion;

  AnomalyMatcher(ConsistencyModel model, Recording reference, Criterion criterion) {
    this.model = model;
    this.referenceRecording = reference;
    this.reference = reference.anomaly();
    this.ownTransactionIds = reference.getProofTransactionIds();
    this.criterion = criterion;
  }

  /**
   * Returns false if only the recording's own proof shows its anomaly type, because the checker
   * reports a simpler cycle instead. That proof is lost with any step that it cites, so removals
   * say nothing about minimality.
   */
  static boolean isReportedByChecker(ConsistencyModel model, Recording recording) {
    return hasAnomalyType(
        Checker.checkSteps(recording.schedule().getSteps(), model).anomalies(), recording);
  }

  private static boolean hasAnomalyType(List<Anomaly> anomalies, Recording recording) {
    return anomalies.stream()
        .anyMatch(anomaly -> anomaly.anomaly().equals(recording.anomaly().anomaly()));
  }

  /** Returns {@code recording} with the checker's first anomaly, if that has to replace its own. */
  static Optional<Recording> findRenamedRecording(ConsistencyModel model, Recording recording) {
    List<Step> steps = recording.schedule().getSteps();
    List<Anomaly> anomalies = Checker.checkSteps(steps, model).anomalies();
    if (hasAnomalyType(anomalies, recording)) {
      return Optional.empty();
    }
    return anomalies.stream()
        .filter(anomaly -> ProofVerifier.verifyProof(steps, model, anomaly).isEmpty())
        .findFirst()
        .map(anomaly -> new Recording(recording.schedule(), anomaly));
  }

  /** Returns the recording of {@code replay} with its best matching anomaly, if there is one. */
  @Override
  public Optional<Recording> matchReplay(Schedule schedule, Replay replay) {
    Schedule recorded = schedule.mapReplay(replay);
    List<Anomaly> anomalies = Checker.checkSteps(replay.steps(), model).anomalies();
    Optional<Recording> match = chooseMatch(recorded, anomalies);
    boolean hasCycle = !reference.proof().cycle().isEmpty();
    boolean isShort = recorded.countSteps() <= UNMASKED_STEP_LIMIT;
    // In a short history, the checker omits a violation with no cycle only if it proves a cycle
    // instead. A search must not keep such a violation.
    if (match.isPresent()
        || anomalies.isEmpty()
        || (!hasCycle && isShort && criterion != Criterion.SIGNATURE)) {
      return match;
    }
    // The checker reports a sample of the anomalies, so others can displace the reference's.
    return chooseMatch(
            recorded, ProofMapping.mapProof(referenceRecording, recorded).stream().toList())
        .or(
            () ->
                !hasCycle || isShort
                    ? Optional.empty()
                    : chooseMatch(recorded, checkOwnTransactions(recorded)));
  }

  private Optional<Recording> chooseMatch(Schedule recorded, List<Anomaly> anomalies) {
    return anomalies.stream()
        .filter(anomaly -> isMatch(recorded, anomaly))
        .sorted(
            Comparator.comparing((Anomaly anomaly) -> !anomaly.isConfirmable())
                .thenComparing(anomaly -> !anomaly.signature().equals(reference.signature()))
                .thenComparing(anomaly -> anomaly.proof().listTransactions().size()))
        .filter(anomaly -> ProofVerifier.verifyProof(recorded.getSteps(), model, anomaly).isEmpty())
        .findFirst()
        .map(anomaly -> new Recording(recorded, anomaly));
  }

  private boolean isMatch(Schedule recorded, Anomaly anomaly) {
    boolean hasSameType = anomaly.anomaly().equals(reference.anomaly());
    return switch (criterion) {
      case SIGNATURE -> anomaly.signature().equals(reference.signature());
      case TYPE -> hasSameType;
      case OWN_TYPE ->
          hasSameType
              && (anomaly.isConfirmable() || !reference.isConfirmable())
              && isOwn(recorded, anomaly);
      case OWN_TRANSACTIONS -> isOwn(recorded, anomaly);
      case SUBSUMING_CYCLE ->
          anomaly.isConfirmable()
              && !Collections.disjoint(
                  ownTransactionIds,
                  recorded.mapTransactionIds(anomaly.proof().listCoreTransactions()))
              && isReferenceProved(recorded);
    };
  }

  private boolean isReferenceProved(Schedule recorded) {
    return ProofMapping.mapProof(referenceRecording, recorded)
        .filter(mapped -> ProofVerifier.verifyProof(recorded.getSteps(), model, mapped).isEmpty())
        .isPresent();
  }

  private boolean isOwn(Schedule recorded, Anomaly anomaly) {
    return ownTransactionIds.containsAll(
        recorded.mapTransactionIds(anomaly.proof().listCoreTransactions()));
  }

  /**
   * Checks the reference's transactions alone. A transaction with an unknown outcome is no cycle
   * vertex, but its writes are still explained.
   */
  private List<Anomaly> checkOwnTransactions(Schedule recorded) {
    List<Step> masked = new ArrayList<>(recorded.getSteps());
    boolean isChanged = false;
    for (Transaction transaction : Transactions.splitSteps(masked).listTransactions()) {
      if (transaction.isCommitted()
          && !ownTransactionIds.contains(recorded.getId(transaction.id()))) {
        int commitIndex = transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1);
        Step end = masked.get(commitIndex);
        masked.set(
            commitIndex, new Step(end.session(), end.request(), UNKNOWN_OUTCOME, end.delay()));
        isChanged = true;
      }
    }
    return isChanged ? Checker.checkSteps(masked, model).anomalies() : List.of();
  }
}
