package isofarm.api.work;

/**
 * The result of a seed that a worker issued to itself during a coordinator outage.
 *
 * @param workerId the incarnation that ran the seed, which need not be the sender
 * @param sequenceNumber consecutive within the incarnation; the pair is counted once
 */
public record OfflineResult(
    String workerId, long sequenceNumber, long seed, TaskResult.Fuzzed result) {}
