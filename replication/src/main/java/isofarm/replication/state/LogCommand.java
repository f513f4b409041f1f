package isofarm.replication.state;

import isofarm.replication.gate.LogPosition;
import org.jspecify.annotations.Nullable;

/** A command in the Raft log. A log entry holds a batch of them. */
public sealed interface LogCommand {
  /** Returns an upper bound on the encoded size, for groups of up to 12 replicas. */
  default int estimateSize() {
    if (this instanceof Invoke invoke) {
      return invoke.payload().length + (invoke.receipts() == null ? 16 : 1024);
    }
    return 128;
  }

  /** Passes {@code payload} to the application, provided that {@code receipts} are still valid. */
  record Invoke(byte[] payload, @Nullable Receipts receipts) implements LogCommand {}

  /**
   * Sets a replica's start nonce by compare-and-set, so that a delayed command from an earlier
   * start cannot supersede the current nonce.
   */
  record RegisterNonce(String replicaId, long expectedNonce, long nonce) implements LogCommand {}

  /**
   * Records a forced cold start that has bypassed a member.
   *
   * @param nonce the nonce of the forced replica's start
   * @param term the highest term of the reachable members, which all later entries exceed
   * @param lastEntry the end of the newest log that the reachable members had
   */
  record RecordForcedStart(long nonce, long term, LogPosition lastEntry) implements LogCommand {}

  /** Starts the next collection epoch. */
  record AdvanceEpoch() implements LogCommand {}

  /** Changes nothing. Its commit proves leadership to a reader. */
  record Barrier() implements LogCommand {}
}
