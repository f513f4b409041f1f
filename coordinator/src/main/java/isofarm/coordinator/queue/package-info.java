/**
 * The leader's priority function ({@link isofarm.coordinator.queue.JobQueue}) and its admission of
 * sightings. Both are pure, and their decisions are logged, so they can change between releases.
 */
@NullMarked
package isofarm.coordinator.queue;

import org.jspecify.annotations.NullMarked;
