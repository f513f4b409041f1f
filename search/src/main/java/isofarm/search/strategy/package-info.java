/**
 * Scheduling strategies, one per file. Each assigns priorities to tasks; the dispatcher releases
 * the next statement of the runnable task with the highest priority.
 */
@NullMarked
package isofarm.search.strategy;

import org.jspecify.annotations.NullMarked;
