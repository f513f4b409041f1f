package isofarm.api.finding;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import org.jspecify.annotations.Nullable;

/**
 * A smaller schedule that reproduced a finding's anomaly type.
 *
 * @param taskId the shrink task that found it; its lease may have ended
 * @param confirmation the replay counts if the schedule was confirmed on fresh instances
 */
public record Checkpoint(
    long taskId, Counterexample counterexample, @Nullable ReplayCounts confirmation) {}
