/**
 * Chooses what each run does. {@link isofarm.scheduler.search.SearchGuide} hands out {@link
 * isofarm.scheduler.search.RunParameters}, {@link isofarm.scheduler.search.SeedRunner} executes and
 * checks one run, and its {@link isofarm.scheduler.search.RunFeedback} steers later parameters.
 *
 * <p>A run is a sequence of short phases. Each phase draws its own swarm settings and scheduling
 * strategy, works on its own keys, and ends with no transaction open. The seed, the parameters and
 * the target's replies determine every statement; no clock influences a choice.
 */
@NullMarked
package isofarm.scheduler.search;

import org.jspecify.annotations.NullMarked;
