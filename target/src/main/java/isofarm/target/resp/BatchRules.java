package isofarm.target.resp;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.target.BatchStep;
import isofarm.target.TargetFailureException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rejects a reply to BATCH that skips or continues where the protocol does not. */
final class BatchRules {
  private BatchRules() {}

  /** Removes the last element of {@code replies}, and returns its identifiers or null for nil. */
  static @Nullable List<String> removeWaits(List<Reply> replies) {
    Reply last = replies.isEmpty() ? null : replies.remove(replies.size() - 1);
    if (last instanceof Reply.Rows waits && waits.keysAndValues().size() % 2 == 0) {
      return waits.keysAndValues();
    } else if (!(last instanceof Reply.Nil)) {
      throw createViolation("must end with nil or the reply to WAITS");
    }
    return null;
  }

  static void checkReplies(List<BatchStep> steps, List<Reply> replies) {
    if (replies.size() > steps.size()) {
      throw createViolation("has more elements than the batch has steps");
    }
    BitSet abortedSessions = new BitSet();
    for (int index = 0; index < replies.size(); index++) {
      BatchStep step = steps.get(index);
      Reply reply = replies.get(index);
      boolean mustSkip =
          abortedSessions.get(step.session())
              && BatchStep.continuesTransaction(step.request().verb());
      if (mustSkip != BatchStep.SKIPPED.equals(reply)) {
        throw createViolation("must have +SKIPPED for exactly the rest of an aborted transaction");
      }
      boolean isAborted = Reply.isAborted(reply);
      abortedSessions.set(step.session(), mustSkip || isAborted);
      if (index < replies.size() - 1 && !isAborted && endsBatch(reply)) {
        throw createViolation("continues after +PENDING, +YIELD or an error other than -ABORTED");
      }
    }
  }

  private static boolean endsBatch(Reply reply) {
    return reply instanceof Reply.Failure
        || Reply.isYield(reply)
        || BatchStep.PENDING.equals(reply);
  }

  private static TargetFailureException createViolation(String description) {
    return new TargetFailureException(
        new TargetFailure.ErrorReply("the target's reply to BATCH " + description));
  }
}
