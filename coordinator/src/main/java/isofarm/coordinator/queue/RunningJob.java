package isofarm.coordinator.queue;

import isofarm.api.work.Task;

/**
 * A leased job.
 *
 * @param isEnding whether its worker has been told to end it
 */
public record RunningJob(
    Task task, Priority priority, Slot slot, long ageMillis, boolean isEnding) {}
