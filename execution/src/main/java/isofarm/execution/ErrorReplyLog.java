package isofarm.execution;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Verb;
import isofarm.target.ErrorTexts;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Collects the distinct error replies to valid statements, in the order of their first occurrence.
 */
final class ErrorReplyLog {
  /** Bounds the failures of a run whose error texts vary in a way that masking does not remove. */
  private static final int MAX_FAILURE_COUNT = 16;

  private final Map<TargetFailure, Integer> stepCountsByFailure = new LinkedHashMap<>();

  /** A target may refuse an isolation level, unless it has accepted that level before. */
  private final Set<String> acceptedLevels = new HashSet<>();

  void recordReply(Session session, Reply reply, int stepCount) {
    Verb verb = session.state.getStatementVerb();
    if (!(reply instanceof Reply.Failure error)) {
      if (verb == Verb.BEGIN) {
        acceptedLevels.add(session.statement.first());
      }
    } else if (session.isRequestValid
        && !isTransactionOutcome(verb, error)
        && (verb != Verb.BEGIN || acceptedLevels.contains(session.statement.first()))
        && stepCountsByFailure.size() < MAX_FAILURE_COUNT) {
      // The cause omits the verb, because one defect often fails several kinds of statement.
      stepCountsByFailure.putIfAbsent(
          new TargetFailure.ErrorReply(
              "the target answered a valid statement with -" + ErrorTexts.maskValues(error.text())),
          stepCount);
    }
  }

  /**
   * Returns whether {@code error} is one of the ways in which a correct target ends a transaction.
   */
  static boolean isTransactionOutcome(Verb verb, Reply.Failure error) {
    return Reply.isAborted(error)
        || error.equals(Reply.CLOSED)
        || (verb == Verb.COMMIT && Reply.isUnknown(error));
  }

  Map<TargetFailure, Integer> copyStepCountsByFailure() {
    return new LinkedHashMap<>(stepCountsByFailure);
  }
}
