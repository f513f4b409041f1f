package isofarm.shim.server;

/** Receives a session's replies. */
public interface ReplySink {
  void sendReply(Encodable reply);
}
