/** Finds the narrowest part of a history that fails when it is replayed alone. */
@NullMarked
package isofarm.shrinker.slice;

import org.jspecify.annotations.NullMarked;
