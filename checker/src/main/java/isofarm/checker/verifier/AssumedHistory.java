package isofarm.checker.verifier;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Observation;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Outcome;
import isofarm.history.step.Statement;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The {@code recorded} history with {@code assumption} applied to each transaction and its id. */
record AssumedHistory(RecordedHistory recorded, BiFunction<Long, Summary, Summary> assumption)
    implements RecordedHistory {
  /** Returns the case that the unknown {@code transaction} had {@code outcome}. */
  static AssumedHistory withOutcome(RecordedHistory recorded, long transaction, Outcome outcome) {
    return new AssumedHistory(
        recorded,
        (id, summary) ->
            id != transaction
                ? summary
                : new Summary(
                    summary.session(),
                    summary.start(),
                    outcome == Outcome.COMMITTED ? Summary.UNACKNOWLEDGED : summary.end(),
                    outcome,
                    summary.hasFailedWrite(),
                    summary.ownModel()));
  }

  /** Returns the history with the own models of a check of a serializable model. */
  static AssumedHistory underSerializable(RecordedHistory recorded) {
    return new AssumedHistory(
        recorded,
        (id, summary) ->
            new Summary(
                summary.session(),
                summary.start(),
                summary.end(),
                summary.outcome(),
                summary.hasFailedWrite(),
                recorded.findModelUnderSerializable(id)));
  }

  @Override
  public @Nullable Summary findTransaction(long id) {
    Summary summary = recorded.findTransaction(id);
    return summary == null ? null : assumption.apply(id, summary);
  }

  @Override
  public List<Statement> listStatements(long id) {
    return recorded.listStatements(id);
  }

  @Override
  public @Nullable ConsistencyModel findModelUnderSerializable(long id) {
    return recorded.findModelUnderSerializable(id);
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
