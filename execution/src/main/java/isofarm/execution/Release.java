package isofarm.execution;

import isofarm.history.step.Request;

/**
 * A statement to release on a session that has none outstanding.
 *
 * @param raced whether to release the next statement without waiting for quiescence
 */
public record Release(int session, Request request, boolean raced) {
  public Release(int session, Request request) {
    this(session, request, false);
  }
}
