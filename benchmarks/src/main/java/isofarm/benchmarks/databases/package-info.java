/** Real databases: the anomalies of each level, and the speed of the SQL adapter. */
@NullMarked
package isofarm.benchmarks.databases;

import org.jspecify.annotations.NullMarked;
