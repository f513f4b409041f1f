/** Start time, throughput and memory of the stand-in database. */
@NullMarked
package isofarm.benchmarks.standin;

import org.jspecify.annotations.NullMarked;
