/**
 * Converts the snapshots and log entries of format 1 to a snapshot of format 2.
 *
 * <p>A format-1 entry holds a worker's request and not the task that it received, so only the
 * scheduling rules of that release give the entry its meaning. This package preserves those rules,
 * reduced to what affects the state. Do not change them. Values that no rule inspects stay JSON
 * trees, so that the package depends on no type that can change.
 */
@NullMarked
package isofarm.migration;

import org.jspecify.annotations.NullMarked;
