package isofarm.coordinator.queue;

import isofarm.api.work.Task;

/**
 * A lease that can be preempted: a run, an optional job on a finding, or a reduction that is not
 * the first of its fingerprint key.
 *
 * @param isCounted whether it is one of its campaign's {@code seeds}. An early end would count like
 *     a whole run, so no other campaign causes one
 * @param isEnding whether its worker has been told to end it
 * @param isLate whether it is ending, but too slowly for any job other than a seed to wait for it
 */
public record RunningJob(
    Task task,
    boolean isOptional,
    boolean isCounted,
    Slot slot,
    long ageMillis,
    boolean isEnding,
    boolean isLate) {}
