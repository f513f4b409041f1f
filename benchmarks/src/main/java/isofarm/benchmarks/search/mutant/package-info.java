/**
 * An in-process database for mutation testing of the search. A mutant is a {@link
 * isofarm.benchmarks.search.mutant.Fault}, which names a decision of one concurrency control
 * protocol, and a {@link isofarm.benchmarks.search.mutant.Trigger} under which that decision is
 * wrong. Their product is large enough that tuning cannot fit single bugs.
 */
@NullMarked
package isofarm.benchmarks.search.mutant;

import org.jspecify.annotations.NullMarked;
