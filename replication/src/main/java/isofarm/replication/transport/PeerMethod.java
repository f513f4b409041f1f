package isofarm.replication.transport;

/** The requests between replicas. The ordinal is the wire code. All of them are idempotent. */
public enum PeerMethod {
  REQUEST_VOTE,
  APPEND_ENTRIES,
  INSTALL_SNAPSHOT,
  START_ELECTION,
  GET_REPORT,
  REGISTER_NONCE,
  STORE_BLOBS,
  READ_BLOB
}
