package isofarm.api.work;

import java.util.List;

/**
 * The reply to a {@link ReplayBatch}.
 *
 * @param results those of awaited replays; each is delivered at most once
 * @param lostIds added or awaited replays that will have no result, because of a leader change, a
 *     lost lease or the memory limit; run them locally
 * @param helperCount how many other slots may run this task's replays now
 * @param idleCount the task's share of the slots that have no other job
 */
public record ReplayBatchReply(
    List<ReplayBatch.Entry> results, List<Long> lostIds, int helperCount, int idleCount) {}
