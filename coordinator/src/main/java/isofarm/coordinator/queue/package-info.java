/**
 * Decides which job a slot gets ({@link isofarm.coordinator.queue.JobQueue}). A job's class says
 * which budget pays for it, and its urgency says who waits for it. The code is pure, and its
 * decisions are logged, so it can change between releases.
 */
@NullMarked
package isofarm.coordinator.queue;

import org.jspecify.annotations.NullMarked;
