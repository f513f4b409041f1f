package isofarm.execution;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns in which contexts a statement succeeds or aborts at once, rather than blocking, pausing,
 * waking another statement or failing otherwise. It uses no clock, so a seed fixes its predictions.
 */
final class ReplyPredictor {
  private static final int FLAG_COUNT = 3;

  /** A saturating counter, as in a branch predictor. */
  static final class Context {
    /** A context stays predictable while fewer than one statement in this many deviates. */
    private static final int DEVIATION_PENALTY = 16;

    private static final int MAX_CONFIDENCE = 2 * DEVIATION_PENALTY;
    private static final int TRAINING_COUNT = 8;

    private int confidence = -TRAINING_COUNT;

    boolean isPredictable() {
      return confidence >= 0;
    }

    void recordOutcome(boolean hasDeviated) {
      confidence =
          hasDeviated
              ? Math.max(-MAX_CONFIDENCE, confidence - DEVIATION_PENALTY)
              : Math.min(MAX_CONFIDENCE, confidence + 1);
    }
  }

  private final LockModel locks = new LockModel();
  private final Context[] contexts =
      new Context[Verb.values().length << (AccessSet.MODE_COUNT + FLAG_COUNT)];
  private final Map<String, Context> contextsByLevel = new HashMap<>();
  private final Map<String, Context> contextsByPausePoint = new HashMap<>();

  /**
   * Records that {@code request} is the next statement of {@code session}, and returns its context.
   *
   * @param pausePoint the session's latest {@code +YIELD} reply
   * @param hasWaiters whether another session's statement is blocked
   */
  Context addRequest(
      int session, Request request, boolean hasYieldsOn, String pausePoint, boolean hasWaiters) {
    Verb verb = request.verb();
    if (verb == Verb.BEGIN) {
      return contextsByLevel.computeIfAbsent(request.first(), level -> new Context());
    } else if (verb == Verb.RESUME && !hasWaiters) {
      return contextsByPausePoint.computeIfAbsent(pausePoint, point -> new Context());
    }
    int flags = hasYieldsOn ? 1 : 0;
    int modes;
    if (verb.isOperation()) {
      modes = locks.findHeldModes(session, request);
      locks.addAccess(session, request);
    } else {
      modes = verb == Verb.COMMIT ? locks.findHeldModesOfWrites(session) : 0;
      flags |= (hasWaiters ? 2 : 0) | (locks.hasWritten(session) ? 4 : 0);
    }
    int index = (((verb.ordinal() << AccessSet.MODE_COUNT) | modes) << FLAG_COUNT) | flags;
    if (contexts[index] == null) {
      contexts[index] = new Context();
    }
    return contexts[index];
  }

  void endTransaction(int session) {
    locks.endTransaction(session);
  }
}
