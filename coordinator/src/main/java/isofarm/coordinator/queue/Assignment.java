package isofarm.coordinator.queue;

/** The decision that {@code slot} runs {@code job} on {@code coreCount} of its worker's cores. */
public record Assignment(Slot slot, Job job, int coreCount) {}
