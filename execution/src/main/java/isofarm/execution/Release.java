package isofarm.execution;

import isofarm.history.step.Action;
import isofarm.history.step.Request;

/**
 * An action to release. Only a {@link Action.Disconnect} may name a session with an outstanding
 * request.
 *
 * @param session 0 if {@code action} belongs to no session
 * @param raced whether to release the next action without waiting for quiescence; only a request
 *     can race. Any other raced action has already happened, and is only recorded
 */
public record Release(int session, Action action, boolean raced) {
  public Release(int session, Action action) {
    this(session, action, false);
  }

  /** Returns a sleep that the executor only records, because {@code millis} have already passed. */
  public static Release forElapsedTime(int millis) {
    return new Release(0, new Action.Sleep(millis), true);
  }

  /** Returns a probe that the executor only records, because the source has already made it. */
  public static Release forFailedProbe(int timeoutMillis) {
    return new Release(0, new Action.ProbeLeader(timeoutMillis), true);
  }

  public boolean isRequest() {
    return action instanceof Request;
  }

  /** Returns {@code action}. Requires {@link #isRequest}. */
  public Request request() {
    return (Request) action;
  }
}
