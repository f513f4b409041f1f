package isofarm.coordinator.queue;

import isofarm.api.work.Task;
import org.jspecify.annotations.Nullable;

/**
 * Work that waits for a slot.
 *
 * @param task null for a new seed, of which there are as many as needed
 * @param coreCount how many of a worker's slots the job occupies
 * @param failureCount the leases that ended in an error or with the loss of the worker
 */
public record Job(
    String campaignId, @Nullable Task task, Priority priority, int coreCount, int failureCount) {}
