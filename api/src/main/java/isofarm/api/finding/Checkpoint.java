package isofarm.api.finding;

import isofarm.history.finding.Counterexample;
import isofarm.history.finding.ReplayCounts;
import org.jspecify.annotations.Nullable;

/**
 * A smaller schedule of a finding that has failed on a fresh instance.
 *
 * @param taskId the task that found it; its lease may have ended
 * @param confirmation the replay counts if the schedule was confirmed on fresh instances
 */
public record Checkpoint(
    long taskId, Counterexample counterexample, @Nullable ReplayCounts confirmation) {}
