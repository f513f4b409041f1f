package isofarm.checker.verifier;

import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the clients observed, as text and with nothing inferred. */
interface RecordedHistory {
  /**
   * One transaction. A negative {@code session} or {@code start} is unknown.
   *
   * @param hasFailedWrite whether a write may have had no effect even if the transaction committed
   */
  record Summary(int session, int start, int end, Outcome outcome, boolean hasFailedWrite) {}

  @Nullable Summary findTransaction(long id);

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
}
