package isofarm.api.report;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.TaskResult;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import org.jspecify.annotations.Nullable;

/**
 * One published case.
 *
 * @param id the id of the case and of the finding that it was shrunk from
 * @param version changes whenever the case's content does
 * @param findingSize the size of the finding's full history
 * @param findingConfirmation the replays of the full history; null until they are done
 * @param confirmedSize the size of the smallest confirmed schedule, if the case itself is flaky
 * @param retainedSize the size of a larger schedule with another cause, if there is one
 */
public record CaseSummary(
    String id,
    String campaignId,
    String group,
    String version,
    String anomaly,
    String signature,
    long seed,
    Label label,
    boolean minimal,
    ReplayCounts replays,
    ScheduleSize size,
    double acknowledgedAfterSeconds,
    double publishedAfterSeconds,
    ScheduleSize findingSize,
    TaskResult.@Nullable Replayed findingConfirmation,
    @Nullable ScheduleSize confirmedSize,
    @Nullable ScheduleSize retainedSize) {}
