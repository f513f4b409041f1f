package isofarm.replication.gate;

/** A request for a {@link ReplicaReport}, with the nonce of the sender's start. */
public record ReportRequest(String senderId, long nonce) {}
