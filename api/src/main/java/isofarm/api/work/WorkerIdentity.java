package isofarm.api.work;

/**
 * One worker process.
 *
 * @param id the incarnation id, random at each start
 */
public record WorkerIdentity(String id, String host, int slotCount) {}
