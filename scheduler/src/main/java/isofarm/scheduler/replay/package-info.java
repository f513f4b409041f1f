/** Replays stored schedules, tolerating divergence. */
@NullMarked
package isofarm.scheduler.replay;

import org.jspecify.annotations.NullMarked;
