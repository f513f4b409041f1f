/** Benchmarks of the checker. */
@NullMarked
package isofarm.benchmarks.checker;

import org.jspecify.annotations.NullMarked;
