package isofarm.api.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import isofarm.api.campaign.CampaignState;
import isofarm.api.work.TaskResult;
import isofarm.config.ConsistencyModel;
import isofarm.config.FaultType;
import isofarm.config.IsolationLevel;
import isofarm.verdict.FailOn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state and the counts of a campaign.
 *
 * @param build the target's reply to BUILD; empty until a seed has a result
 * @param buildId see {@link BuildSummary#id}
 * @param seedLimit the campaign's {@code seeds}, with which {@code duration} limits only each run
 * @param elapsedSeconds the time since the first lease, draining included
 * @param fuzzingSlotCount the slots that hold a fuzz task
 * @param runningTransactionCount the transactions of the leased seeds, which {@code totals} lacks
 * @param unfinishedTaskCount the queued or leased reductions, publications and retests that a drain
 *     waits for
 * @param failure why the campaign's state is {@code FAILED}
 * @param shortfall why the work of a finished campaign does not suffice for exit code 0
 * @param restoreCount how often the campaign was restored from a backup that preceded its end
 * @param failOn see {@link isofarm.api.campaign.Submission#failOn}
 */
public record CampaignSummary(
    String id,
    String name,
    CampaignState state,
    String build,
    String buildId,
    @Nullable String bundleHash,
    IsolationLevel isolation,
    ConsistencyModel model,
    List<FaultType> faults,
    Instant submittedAt,
    @Nullable Instant startedAt,
    @Nullable Instant endedAt,
    Duration duration,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer seedLimit,
    @Nullable Instant deadline,
    double elapsedSeconds,
    CampaignTotals totals,
    SeedCounts seeds,
    int findingCount,
    int caseCount,
    int fuzzingSlotCount,
    long runningTransactionCount,
    int unfinishedTaskCount,
    TaskResult.@Nullable Failed failure,
    @Nullable String shortfall,
    int restoreCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<FailOn> failOn) {
  CampaignSummary replaceState(CampaignState newState) {
    return new CampaignSummary(
        id,
        name,
        newState,
        build,
        buildId,
        bundleHash,
        isolation,
        model,
        faults,
        submittedAt,
        startedAt,
        endedAt,
        duration,
        seedLimit,
        deadline,
        elapsedSeconds,
        totals,
        seeds,
        findingCount,
        caseCount,
        fuzzingSlotCount,
        runningTransactionCount,
        unfinishedTaskCount,
        failure,
        shortfall,
        restoreCount,
        failOn);
  }
}
