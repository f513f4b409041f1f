/**
 * A worker process. Each {@link isofarm.worker.Slot} leases one task at a time and runs it on its
 * own target instances. One thread sends heartbeats, and another flushes the {@link
 * isofarm.worker.outbox.Outbox}.
 *
 * <p>{@link isofarm.worker.Worker} only repeats these three steps on threads. A simulation calls
 * them in a seeded order, with its own {@link isofarm.worker.WorkerEnvironment}.
 */
@NullMarked
package isofarm.worker;

import org.jspecify.annotations.NullMarked;
