/** Benchmarks, run as {@code benchmarks/run NAME}. They are not part of the distribution. */
@NullMarked
package isofarm.benchmarks;

import org.jspecify.annotations.NullMarked;
