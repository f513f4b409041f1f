/** Real coordinator processes under the load of protocol-level workers, which run no target. */
@NullMarked
package isofarm.benchmarks.coordinator;

import org.jspecify.annotations.NullMarked;
