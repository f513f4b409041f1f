package isofarm.checker.verifier;

import isofarm.history.proof.Observation;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Outcome;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The {@code recorded} history in the case that an unknown transaction had {@code outcome}. */
record AssumedOutcome(RecordedHistory recorded, long transaction, Outcome outcome)
    implements RecordedHistory {
  @Override
  public @Nullable Summary findTransaction(long id) {
    Summary summary = recorded.findTransaction(id);
    return summary == null || id != transaction
        ? summary
        : new Summary(
            summary.session(),
            summary.start(),
            outcome == Outcome.COMMITTED ? Summary.UNACKNOWLEDGED : summary.end(),
            outcome,
            summary.hasFailedWrite(),
            summary.ownModel());
  }

  @Override
  public Optional<Scan> findScan(long id, int operation) {
    return recorded.findScan(id, operation);
  }

  @Override
  public boolean isUnchangedWrite(long id, int operation) {
    return recorded.isUnchangedWrite(id, operation);
  }

  @Override
  public boolean isRowDelete(Observation write) {
    return recorded.isRowDelete(write);
  }

  @Override
  public boolean isAtRepeatableRead(long id) {
    return recorded.isAtRepeatableRead(id);
  }

  @Override
  public FaultLog getFaults() {
    return recorded.getFaults();
  }

  @Override
  public List<Observation> listAccesses(long id, String key) {
    return recorded.listAccesses(id, key);
  }

  @Override
  public List<Observation> listWrites(String key) {
    return recorded.listWrites(key);
  }

  @Override
  public List<String> listWrittenKeys(long id) {
    return recorded.listWrittenKeys(id);
  }
}
