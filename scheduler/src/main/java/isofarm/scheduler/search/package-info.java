/**
 * Chooses what each run does. {@link isofarm.scheduler.search.SearchGuide} hands out {@link
 * isofarm.scheduler.search.RunParameters}, {@link isofarm.scheduler.search.SeedRunner} executes and
 * checks one run, and its {@link isofarm.scheduler.search.RunFeedback} steers later parameters.
 *
 * <p>A run is a sequence of short rounds. Each draws its own swarm settings and scheduling
 * strategy, and may be parked with open transactions while later rounds run on other keys. The
 * seed, the parameters and the target's replies determine every statement; no clock influences a
 * choice. See docs/search.md.
 */
@NullMarked
package isofarm.scheduler.search;

import org.jspecify.annotations.NullMarked;
