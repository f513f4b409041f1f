package isofarm.history.step;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The steps of one transaction.
 *
 * @param id the index of its first step, which is its BEGIN
 * @param stepIndexes its steps in ascending order, with its RESUME steps and with the statements
 *     that the target refused after an abort
 * @param operations its data statements, failed ones included; a proof cites indexes of this list
 * @param endIndex the index of the last step that was released before the transaction's final reply
 *     arrived
 */
public record Transaction(
    int id,
    int session,
    IntList stepIndexes,
    List<Statement> operations,
    Outcome outcome,
    int endIndex) {
  public boolean isCommitted() {
    return outcome == Outcome.COMMITTED;
  }
}
