package isofarm.replication.gate;

/** A request for a {@link ReplicaReport}, with the id of the sender's {@link Promises} record. */
public record ReportRequest(String senderId, long recordId) {}
