/** Spreads the replays of one task over other slots, as replay jobs. */
@NullMarked
package isofarm.worker.replay;

import org.jspecify.annotations.NullMarked;
