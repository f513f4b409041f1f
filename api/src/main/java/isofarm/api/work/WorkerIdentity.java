package isofarm.api.work;

/**
 * One worker process.
 *
 * @param id the incarnation id, random at each start
 * @param host equal for the workers of one machine, which share {@code max_instances}
 */
public record WorkerIdentity(String id, String host, int slotCount) {}
