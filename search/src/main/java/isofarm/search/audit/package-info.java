/**
 * Generates the statements that tell a lost write from a stale read.
 *
 * <p>A run adds the steps of a {@code lost-commit} proof only when a read has missed a write: after
 * a recovery, and at its end, which can delay the end of fuzzing. <b>The one assumption beyond the
 * model is that an acknowledged write becomes visible within {@code statement_timeout}.</b> The run
 * reads the missing writes again for that time and drops those that appear; no replay repeats these
 * waits. If a blind write or a delete of no row appears to have had no effect, the run repeats it
 * on new keys, after a read that orders it, and then without any read. If nodes were killed before
 * the write went missing, it does both again with those kills. It also repeats the faults of the
 * write's outage, at their recorded points of its transaction. Its own keys contain {@code ~audit}.
 *
 * <p>The quiet period is a further fifth of {@code statement_timeout}. Fresh replays wait through
 * the period, and accelerated ones do not.
 */
@NullMarked
package isofarm.search.audit;

import org.jspecify.annotations.NullMarked;
