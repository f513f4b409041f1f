package isofarm.api.report;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.TaskResult;
import org.jspecify.annotations.Nullable;

/**
 * One acknowledged finding.
 *
 * @param historyHash the SHA-256 of the uploaded finding
 * @param size the size of the full history
 * @param bestSize the size of the best checkpoint, or {@code size} if there is none
 * @param bestVersion changes whenever the best schedule does
 * @param confirmation the replays of the full history; null until they are done
 * @param failureCause why the state is {@code FAILED}, {@code NOT_REPRODUCED} or {@code
 *     NOT_MINIMAL}
 */
public record FindingSummary(
    String id,
    String campaignId,
    FindingState state,
    String anomaly,
    String signature,
    long seed,
    String historyHash,
    ScheduleSize size,
    ScheduleSize bestSize,
    String bestVersion,
    int checkpointCount,
    double acknowledgedAfterSeconds,
    FindingTimes times,
    TaskResult.@Nullable Replayed confirmation,
    @Nullable String failureCause) {}
