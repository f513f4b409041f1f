/**
 * A worker process. Each {@link isofarm.worker.Slot} is a thread that leases one task at a time and
 * runs it on its own target instances. One thread sends heartbeats, and another, the {@link
 * isofarm.worker.outbox.Outbox}, delivers what the coordinator could not take at once.
 *
 * <p>A seed's result is reported only after each of its sightings is acknowledged or declared a
 * duplicate, so the death of a worker at any moment means that the seed runs again.
 */
@NullMarked
package isofarm.worker;

import org.jspecify.annotations.NullMarked;
