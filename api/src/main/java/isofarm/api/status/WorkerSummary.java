package isofarm.api.status;

import org.jspecify.annotations.Nullable;

/**
 * One worker that is live or was lost within the last hour.
 *
 * @param live false once the worker has been silent for the lease timeout
 * @param fuzzSeconds the slot time of the leases whose results {@code seedCount} counts
 * @param setupFailure why the worker cannot start a campaign's target
 */
public record WorkerSummary(
    String id,
    String host,
    int slotCount,
    boolean live,
    double silentSeconds,
    int taskCount,
    long seedCount,
    long transactionCount,
    double fuzzSeconds,
    int spooledFindingCount,
    long diskBytes,
    @Nullable String setupFailure) {}
