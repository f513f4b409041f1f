package isofarm.history.table;

import isofarm.history.proof.Observation;
import isofarm.history.step.Transaction;

/**
 * A reply that is no access of a {@link History}, and disagrees with {@code premise}, an earlier
 * write or read of the same committed transaction.
 *
 * @param read a read that ROLLBACKTO undid, a DELETE that counted a row, or a PUTIF that did not
 *     find its value
 */
public record HiddenRead(Transaction transaction, Observation premise, Observation read) {}
