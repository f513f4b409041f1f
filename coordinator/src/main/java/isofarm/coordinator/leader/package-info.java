/**
 * The services behind the HTTP routes.
 *
 * <p>Their own fields are soft state: pending heartbeats, upload reservations, search feedback,
 * replay jobs and long polls. A leader change loses it, which costs time but breaks no promise.
 */
@NullMarked
package isofarm.coordinator.leader;

import org.jspecify.annotations.NullMarked;
