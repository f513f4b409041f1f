/**
 * Searches for a small, reliable and readable schedule with the failure of a finding. The search
 * makes no claim, so it may use a reused process and cached replays.
 *
 * <p>A {@code Reduction} holds the best recording and tests candidates. A {@code ReductionPass}
 * proposes one kind of candidate, and the {@code Reducer} repeats its passes until none gains.
 * Races and faults add passes, and no other mechanism.
 */
@NullMarked
package isofarm.shrinker.reduction;

import org.jspecify.annotations.NullMarked;
