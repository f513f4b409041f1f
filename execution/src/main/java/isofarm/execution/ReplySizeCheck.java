package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import java.util.List;
import java.util.function.Supplier;

/** Keeps garbage replies out of a history if they are large enough to exhaust the memory. */
final class ReplySizeCheck {
  /** A smaller garbage reply stays in the history, where the checker reports it. */
  private static final int MAX_UNCHECKED_BYTES = 1 << 20;

  static final TargetFailure FAILURE =
      new TargetFailure.ErrorReply(
          "the target sent a reply of over 1 MiB, more than was written to the requested keys");

  private ReplySizeCheck() {}

  /**
   * Returns whether {@code reply} to {@code request} is large, and larger than the run's {@code
   * steps} explain.
   */
  static boolean isOversized(Request request, Reply reply, Supplier<List<Step>> steps) {
    long byteCount = countBytes(reply);
    return byteCount > MAX_UNCHECKED_BYTES
        && byteCount
            > steps.get().stream()
                .filter(Step::isOperation)
                .map(Step::request)
                .filter(write -> write.verb().isWrite() && request.coversKey(write.first()))
                .mapToLong(write -> write.first().length() + write.second().length())
                .sum();
  }

  private static long countBytes(Reply reply) {
    if (reply instanceof Reply.Rows rows) {
      return rows.keysAndValues().stream().mapToLong(String::length).sum();
    } else if (reply instanceof Reply.Failure error) {
      return error.text().length();
    }
    return reply instanceof Reply.Value value ? value.text().length() : 0;
  }
}
