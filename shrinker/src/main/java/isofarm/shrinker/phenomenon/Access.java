package isofarm.shrinker.phenomenon;

import isofarm.history.proof.Observation;
import isofarm.history.step.Transaction;
import isofarm.history.step.Verb;
import org.jspecify.annotations.Nullable;

/**
 * One successful operation on one key. A scan has an access for each key in its range.
 *
 * @param value the value read or written; null for an absent key or a delete
 * @param replyIndex the index of the last step that was released before the reply arrived
 * @param firstReplyIndex the {@code replyIndex} of the transaction's first operation
 * @param commitIndex the index of the step that sent the transaction's COMMIT or ROLLBACK, or that
 *     the target aborted; the step count if the transaction stayed open
 * @param isReadOnly whether no write statement of the transaction has an effect
 */
public record Access(
    Transaction transaction,
    Verb verb,
    String key,
    @Nullable String value,
    int stepIndex,
    int replyIndex,
    int firstReplyIndex,
    int commitIndex,
    boolean isReadOnly) {

  Observation toObservation() {
    int operation =
        (int)
            transaction.operations().stream()
                .takeWhile(each -> each.stepIndex() < stepIndex)
                .count();
    return new Observation(transaction.id(), operation, verb, key, value);
  }

  public boolean isCommitted() {
    return transaction.isCommitted();
  }

  public boolean hasWaited() {
    return replyIndex > stepIndex;
  }

  public boolean sharesTransaction(Access other) {
    return transaction.id() == other.transaction.id();
  }

  /** Returns whether the commit was acknowledged before the step at {@code index} was released. */
  public boolean isCommittedBefore(int index) {
    return isCommitted() && transaction.endIndex() < index;
  }

  /** Concurrent writes may take effect in either order, unless one waited for the other. */
  boolean mayFollow(Access other) {
    if (sharesTransaction(other)) {
      return stepIndex > other.stepIndex;
    }
    return !isCommittedBefore(other.hasWaited() ? other.replyIndex + 1 : other.transaction.id());
  }
}
