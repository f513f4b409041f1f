package isofarm.standin.replicated;

/** Carries messages to {@link ReplicatedEngine#receiveMessage} of other nodes. */
public interface Transport {
  /** Never blocks. The message may be lost or delayed. */
  void sendMessage(int node, byte[] message);
}
