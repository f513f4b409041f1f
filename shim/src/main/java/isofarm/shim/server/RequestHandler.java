package isofarm.shim.server;

import java.util.List;

/** The server side of one session. Each request gets one reply, at once or later. */
public interface RequestHandler {
  /** Returns the reply to {@code SESSION}, by which a batch addresses this session. */
  int getSessionId();

  /**
   * Handles a command name and its arguments. No earlier request is outstanding. Runs on the event
   * loop's thread or, in a batch, on the thread that sent the previous step's reply.
   */
  void handleRequest(List<String> request);

  /** Returns false while the outstanding request is executing on another thread. */
  default boolean isBlocked() {
    return true;
  }

  /** Cancels the outstanding request and rolls back the open transaction. */
  void closeSession();
}
