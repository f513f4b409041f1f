package isofarm.coordinator.work;

import java.util.List;

/**
 * What a campaign has done at its end.
 *
 * @param slotMillis the slot time of its seeds
 * @param completedSeedCount the seeds whose runs the end of fuzzing has not shortened
 * @param unfinishedSeedCount the issued seeds that are still pending or leased
 * @param spoolingWorkerIds the workers that have announced a sighting and not delivered it
 * @param hasLostMostWorkers whether most of its workers are silent, and have no replacement
 */
public record WorkDone(
    long slotMillis,
    long completedSeedCount,
    long unfinishedSeedCount,
    List<String> spoolingWorkerIds,
    int restoreCount,
    boolean hasLostMostWorkers) {}
