package isofarm.shrinker.trial;

import isofarm.checker.Checker;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.Observation;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.shrinker.schedule.ProofMapping;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides whether a replay reproduces the failure of {@code reference}. */
public record FailureMatcher(ConsistencyModel model, Recording reference, Criterion criterion)
    implements Oracle {
  /** What a replay must have in common with the reference. */
  public enum Criterion {
    /** The signature, on any transactions. This is the definition of "reproduced". */
    SIGNATURE,
    /**
     * The anomaly type on the transactions of the reference's proof, or else the signature. A
     * search by this criterion cannot slip to another failure elsewhere in the schedule.
     */
    OWN_PROOF,
    /** Any anomaly that cites one of the reference's keys, or else the signature. */
    SAME_KEY,
    /**
     * Any anomaly for an anomaly, and the same text for an error reply or a crash report. The text
     * of another crash or a hang depends on the statement that meets it, so it may differ.
     */
    SAME_KIND,
    /** Any failure. This is the criterion of 1-minimality. */
    ANY
  }

  /**
   * Returns {@code recording} with the anomaly that the checker reports for its steps. A proof
   * stays valid during a reduction, but a simpler one can come to explain it.
   */
  public static Recording renameFailure(ConsistencyModel model, Recording recording) {
    if (!(recording.failure() instanceof Anomaly)) {
      return recording;
    }
    Schedule schedule = recording.schedule();
    return new FailureMatcher(model, recording, Criterion.ANY)
        .chooseMatch(schedule, Checker.checkSteps(schedule.getSteps(), model).anomalies())
        .orElse(recording);
  }

  @Override
  public Optional<Recording> matchTrace(Schedule schedule, Replay replay) {
    Schedule recorded = schedule.mapReplay(replay);
    List<Failure> failures = Failures.listFailures(replay.withSteps(recorded.getSteps()), model);
    Optional<Recording> match = chooseMatch(recorded, failures);
    if (match.isEmpty()
        && reference.failure() instanceof Anomaly anomaly
        && (!failures.isEmpty() || !hasWeakerTransaction(recorded))) {
      // The checker's searches are bounded, and it reports only a sample of the anomalies.
      return chooseMatch(
          recorded,
          ProofMapping.mapProof(reference.schedule(), anomaly, recorded).stream().toList());
    }
    return match;
  }

  /** Only the checker, and not the verifier, excuses a cycle that a weaker writer explains. */
  private static boolean hasWeakerTransaction(Schedule recorded) {
    return recorded.getSteps().stream()
        .anyMatch(step -> TransactionMode.findOwnModel(step) != null);
  }

  /** Returns whether {@code failure} is a crash, hang or error reply other than the reference's. */
  @Override
  public boolean isIncidental(Failure failure) {
    return criterion == Criterion.ANY
        && failure instanceof TargetFailure
        && !hasReferenceSignature(failure);
  }

  @Override
  public Oracle restrictTo(Recording newReference) {
    return newReference.failure() instanceof Anomaly
        ? new FailureMatcher(model, newReference, Criterion.OWN_PROOF)
        : this;
  }

  private Optional<Recording> chooseMatch(Schedule recorded, List<? extends Failure> failures) {
    boolean isAnomalyExpected = reference.failure() instanceof Anomaly;
    return failures.stream()
        .map(failure -> VaryingErrorText.applyWildcards(reference.failure(), failure))
        .filter(failure -> isMatch(recorded, failure))
        .sorted(
            Comparator.comparing(
                    (Failure failure) -> (failure instanceof Anomaly) != isAnomalyExpected)
                .thenComparing(failure -> !failure.isConfirmable())
                .thenComparing(failure -> !hasReferenceSignature(failure))
                .thenComparing(failure -> failure.proof().listTransactions().size()))
        .filter(
            failure ->
                !(failure instanceof Anomaly anomaly)
                    || ProofVerifier.verifyProof(recorded.getSteps(), model, anomaly).isEmpty())
        .findFirst()
        .map(failure -> new Recording(recorded, failure));
  }

  private boolean isMatch(Schedule recorded, Failure failure) {
    return switch (criterion) {
      case SIGNATURE -> hasReferenceSignature(failure);
      case OWN_PROOF, SAME_KEY ->
          failure instanceof Anomaly
              ? hasOwnProof(recorded, failure) || concernsSameKey(failure)
              : hasReferenceSignature(failure);
      case SAME_KIND ->
          (failure instanceof TargetFailure.ErrorReply
                  || (failure instanceof TargetFailure.Crash crash && crash.isIdentified())
                  || (reference.failure() instanceof TargetFailure.Crash stored
                      && stored.hasOccasion()))
              ? hasReferenceSignature(failure)
              : failure.getClass() == reference.failure().getClass();
      case ANY -> true;
    };
  }

  /** An exit without its pause shows more than the reference, but not the reverse. */
  private boolean refinesCrash(Failure failure) {
    return failure instanceof TargetFailure.Crash crash
        && reference.failure() instanceof TargetFailure.Crash stored
        && (crash.addsReportTo(stored) || crash.markAfterPause().equals(stored));
  }

  private boolean hasReferenceSignature(Failure failure) {
    return failure.signature().equals(reference.failure().signature()) || refinesCrash(failure);
  }

  /**
   * Which transactions prove that a fault lost a write depends on the reads that remain, so its key
   * identifies it.
   */
  private boolean concernsSameKey(Failure failure) {
    return (criterion == Criterion.SAME_KEY || reference.schedule().hasFault())
        && failure.proof().listEvidence().stream()
            .map(Observation::key)
            .anyMatch(reference.listCitedKeys()::contains);
  }

  private boolean hasOwnProof(Schedule recorded, Failure failure) {
    Failure own = reference.failure();
    return failure.anomaly().equals(own.anomaly())
        && (failure.isConfirmable() || !own.isConfirmable())
        && reference
            .listCitedIds()
            .containsAll(listIds(recorded, failure.proof().listCoreTransactions()))
        && !hasNewWaitingRead(recorded);
  }

  /** Removing the step that ends a lock wait makes later reads wait, which runs other code. */
  private boolean hasNewWaitingRead(Schedule recorded) {
    Schedule original = reference.schedule();
    if (!original.isShort()) {
      return false;
    }
    Set<Integer> waitingIds =
        IntStream.range(0, recorded.countSteps())
            .filter(
                index -> recorded.getStep(index).isBlocked() && !recorded.getStep(index).raced())
            .mapToObj(recorded::getId)
            .collect(Collectors.toSet());
    return !waitingIds.isEmpty()
        && reference.failure().proof().listEvidence().stream()
            .filter(cited -> cited.verb().isRead())
            .map(Transactions.splitSteps(original.getSteps())::getStatement)
            .anyMatch(
                read ->
                    !original.getStep(read.stepIndex()).isBlocked()
                        && waitingIds.contains(original.getId(read.stepIndex())));
  }

  private static List<Integer> listIds(Schedule schedule, List<Long> indexes) {
    return indexes.stream().map(index -> schedule.getId(index.intValue())).toList();
  }
}
