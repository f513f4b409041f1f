package isofarm.api.work;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A slot's request for work.
 *
 * @param slotIndex the slot's index in its worker, from 0. On each host, only {@code max_instances}
 *     slots ever get a campaign's tasks
 * @param requestId unique within the worker; a repeated request returns the same task
 * @param previous the result of the slot's previous task, which is recorded first
 * @param maxWait how long the coordinator may delay a reply without work; at most 30 s
 */
public record LeaseRequest(
    WorkerIdentity worker,
    int slotIndex,
    String requestId,
    @Nullable TaskReport previous,
    Duration maxWait) {}
