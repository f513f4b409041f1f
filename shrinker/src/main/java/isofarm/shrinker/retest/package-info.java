/** Replays a stored schedule on a build, and decides whether its failure is still present. */
@NullMarked
package isofarm.shrinker.retest;

import org.jspecify.annotations.NullMarked;
