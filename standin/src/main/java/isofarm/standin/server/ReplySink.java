package isofarm.standin.server;

import isofarm.standin.engine.Reply;

/** Receives a session's replies. It must not call the session back. */
public interface ReplySink {
  void sendReply(Reply reply);
}
