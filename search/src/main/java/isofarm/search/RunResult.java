package isofarm.search;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunFeedback;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One finished run.
 *
 * @param anomalies the anomalies that {@code steps} as a whole prove
 * @param sightingCount how many failures the listener received; a prefix can prove an anomaly that
 *     later steps make ambiguous
 * @param failure the failure that ended the run, or else its first error reply, or else null
 * @param targetLog the end of the target's log
 */
public record RunResult(
    List<Step> steps,
    List<Anomaly> anomalies,
    int sightingCount,
    RunStatistics statistics,
    RunFeedback feedback,
    @Nullable TargetFailure failure,
    String targetLog) {}
