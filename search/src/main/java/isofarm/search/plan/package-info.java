/** Combines workloads and strategies into the stages of a run. */
@NullMarked
package isofarm.search.plan;

import org.jspecify.annotations.NullMarked;
