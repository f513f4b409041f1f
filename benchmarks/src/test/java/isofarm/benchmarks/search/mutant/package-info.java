/**
 * A test fixture: a synchronous database, so that tests of the search are deterministic. A mutant
 * is a {@link isofarm.benchmarks.search.mutant.Fault}, which names a decision of one concurrency
 * control protocol, and a {@link isofarm.benchmarks.search.mutant.Trigger} under which that
 * decision is wrong.
 */
@NullMarked
package isofarm.benchmarks.search.mutant;

import org.jspecify.annotations.NullMarked;
