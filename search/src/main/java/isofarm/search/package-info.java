/**
 * Chooses what each run does. {@link isofarm.search.SearchGuide} hands out {@link
 * isofarm.history.run.RunParameters}, {@link isofarm.search.SeedRunner} executes and checks one
 * run, and its {@link isofarm.history.run.RunFeedback} steers later parameters.
 *
 * <p>A run is a sequence of short rounds. Each draws its own swarm settings and scheduling
 * strategy, and may be parked with open transactions while later rounds run on other keys. The
 * seed, the parameters and the target's replies determine every statement; no clock influences a
 * choice.
 */
@NullMarked
package isofarm.search;

import org.jspecify.annotations.NullMarked;
