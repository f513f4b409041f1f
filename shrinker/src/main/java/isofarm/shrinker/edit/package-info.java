/**
 * Pure edits of schedules: cuts, removals and rewrites. An edit only proposes a candidate; its
 * replies are stale until it has been replayed.
 */
@NullMarked
package isofarm.shrinker.edit;

import org.jspecify.annotations.NullMarked;
