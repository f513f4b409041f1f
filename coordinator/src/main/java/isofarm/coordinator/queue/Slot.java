package isofarm.coordinator.queue;

import isofarm.api.work.WorkerIdentity;

/** One slot of a worker. */
public record Slot(WorkerIdentity worker, int index) {}
