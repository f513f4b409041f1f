package isofarm.execution;

import isofarm.execution.replay.Traces;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The keys from which a sandbox derives its choices during each step. A key depends only on the
 * step and the earlier requests of its transaction, so a removal changes no other transaction's.
 */
final class StepKeys {
  private final Int2LongOpenHashMap latestKeysBySession = new Int2LongOpenHashMap();

  long computeKey(int session, Action action) {
    if (!(action instanceof Request request)) {
      return Traces.hashAction(0, action);
    }
    long key =
        Traces.hashAction(
            request.verb() == Verb.BEGIN ? 0 : latestKeysBySession.get(session), request);
    latestKeysBySession.put(session, key);
    return key;
  }
}
