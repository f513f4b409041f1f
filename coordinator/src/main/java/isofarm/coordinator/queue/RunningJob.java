package isofarm.coordinator.queue;

import isofarm.api.work.Task;

/**
 * A lease that can be preempted: a run, or an optional job on a finding.
 *
 * @param isEnding whether its worker has been told to end it
 */
public record RunningJob(Task task, Slot slot, long ageMillis, boolean isEnding) {}
