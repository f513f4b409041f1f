package isofarm.shrinker.cause.phenomenon;

import isofarm.history.step.Transaction;
import java.util.List;

/**
 * A trace that shows a phenomenon or a failure.
 *
 * @param core the accesses that constitute the phenomenon; empty for a failure. For a cycle these
 *     are the source and the destination of each edge in turn
 */
public record Occurrence(Trace trace, List<Access> core) {
  /** Returns the index at which the last access of the core completed. */
  public int findEndIndex() {
    return core.stream().mapToInt(Access::replyIndex).max().orElse(0);
  }

  public boolean isCoreStep(int stepIndex) {
    return core.stream().anyMatch(access -> access.stepIndex() == stepIndex);
  }

  public boolean isCoreTransaction(Transaction transaction) {
    return core.stream().anyMatch(access -> access.transaction().id() == transaction.id());
  }
}
