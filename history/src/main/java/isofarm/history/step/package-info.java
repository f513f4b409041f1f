/**
 * Statement-level records of a run. A list of {@link isofarm.history.step.Step}s in release order
 * is both the schedule and, with its replies, the history. A transaction is identified by the index
 * of its {@code BEGIN} step.
 *
 * <p>Keys and values are byte strings held as ISO 8859-1 strings, so that {@code compareTo} is the
 * protocol's bytewise order.
 */
@NullMarked
package isofarm.history.step;

import org.jspecify.annotations.NullMarked;
