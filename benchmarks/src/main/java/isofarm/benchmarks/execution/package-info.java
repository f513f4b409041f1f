/** Throughput of one slot against the limit of its core. */
@NullMarked
package isofarm.benchmarks.execution;

import org.jspecify.annotations.NullMarked;
