package isofarm.checker.verifier;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Observation;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Outcome;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the clients observed, as text and with nothing inferred. */
interface RecordedHistory {
  /**
   * One transaction. A negative {@code session} or {@code start} is unknown.
   *
   * @param hasFailedWrite whether a write may have had no effect even if the transaction committed
   * @param ownModel the model of a transaction below the level of the others
   */
  record Summary(
      int session,
      int start,
      int end,
      Outcome outcome,
      boolean hasFailedWrite,
      @Nullable ConsistencyModel ownModel) {
    /** The end of a commit that may have taken effect at any time after its start. */
    static final int UNACKNOWLEDGED = Integer.MAX_VALUE;

    /** Returns whether this transaction cannot have committed between the two positions. */
    boolean isOutsideInterval(int intervalStart, int intervalEnd) {
      return (outcome == Outcome.COMMITTED && end < intervalStart) || start > intervalEnd;
    }

    /**
     * Returns whether the session or real-time order of {@code model} puts this transaction first.
     */
    boolean precedesUnder(ConsistencyModel model, Summary other) {
      return outcome == Outcome.COMMITTED
          && ownModel == null
          && other.ownModel == null
          && ((model.implies(ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION)
                  && precedesInSession(other))
              || (model.implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION) && end < other.start));
    }

    boolean precedesInSession(Summary other) {
      return session >= 0
          && end != UNACKNOWLEDGED
          // Without its start, an unacknowledged commit has no known position in its session.
          && (other.end != UNACKNOWLEDGED || Math.min(start, other.start) >= 0)
          && session == other.session
          && (Math.min(start, other.start) >= 0 ? start < other.start : end < other.end);
    }
  }

  /** A scan and the rows that it returned, in order. */
  record Scan(Request request, List<Observation> rows) {}

  /**
   * Returns an operation of an existing transaction if it is a scan. A well-formed one may be
   * omitted.
   */
  Optional<Scan> findScan(long id, int operation);

  /** Returns whether an existing read operation is a write that affected no row. */
  boolean isUnchangedWrite(long id, int operation);

  /** Returns whether an existing write is a delete that replied {@code +OK 1 row}. */
  boolean isRowDelete(Observation write);

  /** Returns whether an existing transaction requested the level repeatable read. */
  boolean isAtRepeatableRead(long id);

  /**
   * Returns the operations of an existing transaction. They may be omitted unless one is a hidden
   * read that disagrees with another.
   */
  List<Statement> listStatements(long id);

  /** Returns the own model of an existing transaction in a check of a serializable model. */
  @Nullable ConsistencyModel findModelUnderSerializable(long id);

  @Nullable Summary findTransaction(long id);

  FaultLog getFaults();

  /** Rejects an {@code id} that names no transaction. */
  default Summary getTransaction(long id) {
    Summary transaction = findTransaction(id);
    if (transaction == null) {
      throw new Rejection("the history has no transaction " + id);
    }
    return transaction;
  }

  /** Returns the operations of an existing transaction on {@code key}, in order. */
  List<Observation> listAccesses(long id, String key);

  /** Returns the writes of all transactions to {@code key}, in order within each. */
  List<Observation> listWrites(String key);

  /** Returns the keys that an existing transaction writes. */
  List<String> listWrittenKeys(long id);
}
