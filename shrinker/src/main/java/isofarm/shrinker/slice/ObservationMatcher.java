package isofarm.shrinker.slice;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Oracle;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether a replay of a {@link ProofSlice} fails as {@code finding} did. It must have the
 * finding's own proof, or else an anomaly in which each cited read of the slice sees the same
 * writes: the checker finds a shorter cycle in a slice than in its history. Each witness in the
 * replay must agree with the history too.
 */
record ObservationMatcher(ConsistencyModel model, Recording finding, ProofSlice proof)
    implements Oracle {
  @Override
  public Optional<Recording> matchTrace(Schedule schedule, Replay trace) {
    return new FailureMatcher(model, finding, Criterion.SAME_KEY)
        .matchTrace(schedule, trace)
        .filter(hit -> hasSameWitnesses(hit.schedule(), stale -> true))
        .flatMap(
            hit ->
                new FailureMatcher(model, finding, Criterion.OWN_PROOF)
                    .matchTrace(schedule, trace)
                    .or(() -> Optional.of(hit).filter(this::hasSameObservations)));
  }

  /**
   * Returns an anomaly that rests on one of the proof's stale reads, whatever the other cited reads
   * see. One lost race can make many reads stale, and no window may repeat them all.
   */
  Optional<Recording> matchSingleStaleRead(Schedule schedule, Replay trace) {
    return new FailureMatcher(model, finding, Criterion.SAME_KEY)
        .matchTrace(schedule, trace)
        .filter(
            hit ->
                streamRepeatedStaleReads(hit.schedule())
                    .anyMatch(
                        stale ->
                            citesRead(hit, stale.cited())
                                && hasSameWitnesses(hit.schedule(), stale::equals)));
  }

  /** Returns the proof's stale reads that miss the same earlier commit in {@code recorded}. */
  Stream<StaleRead> streamRepeatedStaleReads(Schedule recorded) {
    Transactions replayed = Transactions.splitSteps(recorded.getSteps());
    return proof.listStaleReads().stream()
        .filter(
            stale -> {
              Transaction writer =
                  replayed.findTransaction(findIndex(recorded, stale.writer().id()));
              return writer != null
                  && writer.isCommitted()
                  && writer.endIndex() < findIndex(recorded, (int) stale.cited().transaction())
                  && findStep(recorded, getStepIndex(stale.cited())).isPresent()
                  && seesSameWrites(stale.cited(), recorded, replayed);
            });
  }

  private boolean citesRead(Recording hit, Observation read) {
    Transactions replayed = Transactions.splitSteps(hit.schedule().getSteps());
    int readIndex = findIndex(hit.schedule(), getStepIndex(read));
    return hit.failure().proof().listEvidence().stream()
        .anyMatch(
            each ->
                each.key().equals(read.key())
                    && replayed.getStatement(each).stepIndex() == readIndex);
  }

  private int getStepIndex(Observation cited) {
    return proof.getTransactions().getStatement(cited).stepIndex();
  }

  static boolean hasResult(Step read) {
    return read.reply() instanceof Reply.Value
        || read.reply() instanceof Reply.Rows
        || read.reply().equals(Reply.NIL);
  }

  private boolean hasSameWitnesses(Schedule recorded, Predicate<StaleRead> isSelected) {
    return proof.getWitnesses().entrySet().stream()
        .filter(witness -> isSelected.test(witness.getValue()))
        .allMatch(
            witness ->
                findStep(recorded, witness.getKey())
                    .map(
                        read ->
                            hasResult(read)
                                && witness.getValue().isVisibleIn(read)
                                    == witness
                                        .getValue()
                                        .isVisibleIn(finding.schedule().getStep(witness.getKey())))
                    .orElse(true));
  }

  private boolean hasSameObservations(Recording hit) {
    Schedule recorded = hit.schedule();
    Transactions replayed = Transactions.splitSteps(recorded.getSteps());
    return hit.failure() instanceof Anomaly
        && finding.failure().proof().listTransactions().stream()
            .map(proof.getTransactions()::getTransaction)
            .filter(Transaction::isCommitted)
            .map(cited -> replayed.findTransaction(findIndex(recorded, cited.id())))
            .allMatch(each -> each != null && each.isCommitted())
        && finding.failure().proof().listEvidence().stream()
            .filter(cited -> cited.verb().isRead())
            .allMatch(cited -> seesSameWrites(cited, recorded, replayed));
  }

  private boolean seesSameWrites(Observation cited, Schedule recorded, Transactions replayed) {
    Optional<Step> read = findStep(recorded, getStepIndex(cited));
    if (read.filter(ObservationMatcher::hasResult).isEmpty()) {
      return read.isEmpty();
    }
    Optional<String> expected = Optional.ofNullable(cited.value());
    Optional<String> actual = InitialValues.streamReadValues(read.get(), cited.key()).findFirst();
    return expected.isPresent() == actual.isPresent()
        && StaleRead.listWriters(replayed, cited.key()).stream()
            .flatMap(writer -> writer.operations().stream())
            .map(Statement::request)
            .filter(write -> write.verb().carriesValue() && write.coversKey(cited.key()))
            .allMatch(
                write ->
                    expected.orElse("").contains(write.second())
                        == actual.orElse("").contains(write.second()));
  }

  private int findIndex(Schedule recorded, int historyIndex) {
    return recorded.findIndex(finding.schedule().getId(historyIndex));
  }

  private Optional<Step> findStep(Schedule recorded, int historyIndex) {
    return Optional.of(findIndex(recorded, historyIndex))
        .filter(index -> index >= 0)
        .map(recorded::getStep);
  }
}
