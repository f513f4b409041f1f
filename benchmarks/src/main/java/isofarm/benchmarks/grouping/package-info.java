/** Measures how well causes separate bugs, without a coordinator or a worker. */
@NullMarked
package isofarm.benchmarks.grouping;

import org.jspecify.annotations.NullMarked;
