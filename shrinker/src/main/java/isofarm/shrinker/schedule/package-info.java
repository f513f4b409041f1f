/**
 * Pure edits of schedules: cuts, removals, insertions and rewrites. An edit only proposes a
 * candidate; its replies are stale until it has been replayed.
 */
@NullMarked
package isofarm.shrinker.schedule;

import org.jspecify.annotations.NullMarked;
