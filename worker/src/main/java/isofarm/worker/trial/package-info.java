/** Spreads the replays of one shrink over the slots of other workers. */
@NullMarked
package isofarm.worker.trial;

import org.jspecify.annotations.NullMarked;
