package isofarm.replication.state;

import java.util.Map;

/**
 * The evidence that a command's blobs are on a majority.
 *
 * @param noncesById the start nonce of each replica that has fsynced all of the blobs
 * @param requiredCount the size of a majority
 * @param epoch the collection epoch in which those replicas pinned the blobs
 */
public record Receipts(Map<String, Long> noncesById, int requiredCount, long epoch) {
  /** Returns whether receipts and pins of {@code epoch} have expired in {@code currentEpoch}. */
  public static boolean isExpired(long epoch, long currentEpoch) {
    return epoch < currentEpoch - 1;
  }
}
