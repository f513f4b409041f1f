/** Finds phenomena in recorded steps, without a replay. */
@NullMarked
package isofarm.shrinker.phenomenon;

import org.jspecify.annotations.NullMarked;
