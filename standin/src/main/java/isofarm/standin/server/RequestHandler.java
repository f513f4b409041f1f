package isofarm.standin.server;

import java.util.List;

/** The server side of one connection. Each request gets one reply, at once or later. */
public interface RequestHandler {
  /** Handles a command name and its arguments. No earlier request may be outstanding. */
  void handleRequest(List<String> request);

  /** Cancels the outstanding request and rolls back the open transaction. */
  void closeSession();
}
