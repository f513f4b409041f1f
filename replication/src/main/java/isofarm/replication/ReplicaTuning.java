package isofarm.replication;

import java.time.Duration;

/**
 * Timeouts and budgets of a replica. Safety depends on none of them.
 *
 * @param electionTimeout the minimum time without a leader's message before a follower campaigns;
 *     Ratis checks for it periodically, so the maximum is three times as long
 * @param snapshotIntervalEntries the number of log entries between snapshots
 * @param collectionInterval a blob that no command references is deleted after one to three of
 *     these intervals
 * @param scrubInterval the time between two verifications of all stored data
 * @param reservedBytes the free disk space below which blobs are refused, so that the log has space
 */
public record ReplicaTuning(
    Duration electionTimeout,
    long snapshotIntervalEntries,
    Duration collectionInterval,
    Duration scrubInterval,
    long reservedBytes) {

  /** A leader gives up leadership when one write or fsync takes longer. */
  public static final Duration DISK_STALL_TIMEOUT = Duration.ofSeconds(10);

  public static final ReplicaTuning DEFAULT =
      new ReplicaTuning(
          Duration.ofMillis(500), 20_000, Duration.ofMinutes(10), Duration.ofHours(1), 256L << 20);
}
