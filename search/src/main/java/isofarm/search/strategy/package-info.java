/**
 * Scheduling strategies, one per file. Each assigns priorities to tasks; the dispatcher releases
 * the next statement of the runnable task with the highest priority.
 *
 * <p>The campaign key {@code strategy} selects one of these:
 *
 * <ul>
 *   <li>{@code portfolio}: the default: mostly {@code cycle}, and sometimes the next five.
 *   <li>{@code cycle}: generates transactions and their order from dependency cycles that the model
 *       forbids, so that one wrong decision of the target completes a cycle.
 *   <li>{@code demotion}: one priority per transaction, with demotions of exponential length.
 *   <li>{@code pos}: partial order sampling.
 *   <li>{@code surw}: every order of the transactions' starts and ends is equally likely.
 *   <li>{@code pct-round}, {@code uniform-round}: PCT, or a random walk, within a round.
 *   <li>{@code pct}, {@code uniform}: the same over the whole run, without rounds.
 *   <li>{@code free}: no scheduling; a seed does not fix the run.
 *   <li>{@code jepsen}: the same, with a plain list-append workload.
 * </ul>
 */
@NullMarked
package isofarm.search.strategy;

import org.jspecify.annotations.NullMarked;
