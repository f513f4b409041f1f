/**
 * The services behind the HTTP routes.
 *
 * <p>Their own fields are soft state: pending heartbeats, idle slots, upload reservations, search
 * feedback, replay jobs and long polls. A leader change loses it, which costs time but breaks no
 * promise.
 *
 * <p>Server threads verify and store uploads. The thread that applies the log runs nothing else.
 * One scheduler thread makes every decision, completes every commit, and publishes the view from
 * which heartbeats are answered. An archiver thread moves old campaigns to blobs.
 */
@NullMarked
package isofarm.coordinator.leader;

import org.jspecify.annotations.NullMarked;
