/**
 * Runs an isofarm binary on builds, and finds out which bugs it published or where it lost them.
 */
@NullMarked
package isofarm.yardstick.evaluation;

import org.jspecify.annotations.NullMarked;
