/**
 * Turns findings into cases. The only I/O is through {@link isofarm.execution.replay.Replayer}.
 *
 * <p>{@link isofarm.shrinker.Shrinker} searches on a reused process and spends fresh instances only
 * on claims:
 *
 * <ol>
 *   <li>Replay the slice of the history that the proof cites, and widen it until it reproduces.
 *   <li>Remove the units that the proof does not cite, and classify the result. A duplicate ends
 *       here.
 *   <li>Simplify the schedule for reading, as far as it keeps its cause and its reliability.
 *   <li>Label it by one series of fresh replays, and stabilize it if it is intermittent.
 *   <li>Show that no single removal fails, or continue from one that does.
 * </ol>
 */
@NullMarked
package isofarm.shrinker;

import org.jspecify.annotations.NullMarked;
