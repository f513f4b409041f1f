/**
 * Triage, shrinking, confirmation and retesting. The only I/O is through {@link
 * isofarm.execution.replay.Replayer}.
 *
 * <p>{@link isofarm.shrinker.Shrinker} searches with accelerated replays and spends fresh instances
 * only on claims:
 *
 * <ol>
 *   <li>Cut the history down to the proof and widen the cut until it reproduces.
 *   <li>Remove transactions and operations by delta debugging, staying on the finding's own
 *       transactions.
 *   <li>Simplify for reading, and verify the result on a fresh instance. If a reused instance
 *       misled the search, continue from the last checkpoint on fresh instances.
 *   <li>Label the case by one series of fresh replays.
 *   <li>Show that each single removal is absent, or continue from the one that is not.
 * </ol>
 *
 * <p>{@link isofarm.shrinker.Triage} runs the first two stages within a time budget, on the
 * sightings that {@code NoveltyModel} ranks highest after their {@code Screening}. Both reduce the
 * result once more, to the {@code Symptom} that names its group.
 */
@NullMarked
package isofarm.shrinker;

import org.jspecify.annotations.NullMarked;
