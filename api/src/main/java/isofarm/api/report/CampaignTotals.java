package isofarm.api.report;

import isofarm.history.run.RunStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Sums over the recorded seed results, leased and offline.
 *
 * @param seedCount the completed leased seeds plus {@code offlineSeedCount}
 * @param offlineSeedCount the seeds that workers issued to themselves during coordinator outages
 * @param skippedSightingCount the sightings that a stored finding of their fingerprint key stands
 *     for
 * @param lostSightingCount the sightings whose fingerprint key has no stored finding
 * @param replayedSightingCount the sightings that workers have examined by replay
 * @param uploadedBytes the size of the campaign's findings
 * @param fuzzSeconds the wall time of the fuzzing phase
 * @param fuzzingSlotSeconds the slot time of the leased seeds that have completed or still run
 * @param previousFuzzingSlotSeconds the same for the previous campaign of this name, if it is known
 * @param drainSeconds the wall time after the fuzzing phase
 * @param sandboxProblem why {@code execution: auto} did not choose the sandbox on some worker
 */
public record CampaignTotals(
    long seedCount,
    long offlineSeedCount,
    RunStatistics statistics,
    long sightingCount,
    long skippedSightingCount,
    long lostSightingCount,
    long replayedSightingCount,
    long targetFailureCount,
    long uploadedBytes,
    double fuzzSeconds,
    double fuzzingSlotSeconds,
    @Nullable Double previousFuzzingSlotSeconds,
    double drainSeconds,
    long sandboxedSeedCount,
    @Nullable String sandboxProblem) {}
