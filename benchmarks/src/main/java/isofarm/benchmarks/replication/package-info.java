/** Measures the replication module with one process per replica. */
@NullMarked
package isofarm.benchmarks.replication;

import org.jspecify.annotations.NullMarked;
