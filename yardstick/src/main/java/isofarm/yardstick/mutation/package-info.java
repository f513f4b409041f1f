/** One-instruction mutations that are applied when a class is loaded. */
@NullMarked
package isofarm.yardstick.mutation;

import org.jspecify.annotations.NullMarked;
