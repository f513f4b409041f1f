/** Replays that a shrinking slot spreads over other slots. */
@NullMarked
package isofarm.api.trial;

import org.jspecify.annotations.NullMarked;
