/**
 * Searches for a small, reliable and readable schedule with the failure of a finding. The search
 * makes no claim, so it may use a reused process and cached replays.
 *
 * <p>A {@code Reduction} holds the best recording and tests candidates. A {@code ReductionPass}
 * proposes one kind of candidate, and the {@code Reducer} repeats its passes until none gains.
 * Races and faults add passes, and no other mechanism.
 *
 * <p>The passes are serial. A dry run of them predicts the next replays, which idle slots run in
 * advance, so a pass must change nothing but its reduction. After a removal, {@code
 * ParallelRemoval} tries the remaining chunks and their unions side by side.
 *
 * <p>A candidate counts only if the same anomaly type occurs on the finding's own transactions or,
 * with faults, any anomaly on its keys. If the result fails much less often than the slice, the
 * reduction starts again with a stricter test. The result is then classified.
 *
 * <p>A campaign gives a plain bug of a sandboxed run a native case, if it always fails natively. A
 * stress run's slice is first tried in orders without a race.
 *
 * <p>The search reuses an instance after {@code RESET} or with a new key prefix, except for races
 * and for kills of a single node. If a fresh instance contradicts its result, it continues on fresh
 * instances. A checkpoint has failed at least twice, unless it is a failing removal. A resumed
 * publication leaves it only after over 50 fresh misses.
 *
 * <p>If the finding's own proof does not recur, any anomaly on its keys counts. Later attempts use
 * longer slices, and finally continue from any anomaly that a fresh replay of the whole history
 * shows.
 *
 * <p>A fault that a bug does not need leaves its case. A power loss or a disk error becomes a kill,
 * and a kill becomes a pause or a partition, if the campaign lists that fault and the failure
 * remains. The remaining faults name the group. On a single node, {@code ConditionRemoval} repeats
 * these edits on the final schedule under several seeds, and {@code RaceNaming} brings the findings
 * of one race to one form.
 */
@NullMarked
package isofarm.shrinker.reduction;

import org.jspecify.annotations.NullMarked;
