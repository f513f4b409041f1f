/** Replays stored schedules, tolerating divergence. */
@NullMarked
package isofarm.execution.replay;

import org.jspecify.annotations.NullMarked;
