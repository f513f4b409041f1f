package isofarm.coordinator.queue;

import isofarm.api.work.Task;

/**
 * A lease that can be preempted: a run, an optional job on a finding, or a reduction that is not
 * the first of its fingerprint key.
 *
 * @param isEnding whether its worker has been told to end it
 * @param isLate whether it is ending, but too slowly for any job other than a seed to wait for it
 */
public record RunningJob(
    Task task, boolean isOptional, Slot slot, long ageMillis, boolean isEnding, boolean isLate) {}
