/** Finds and proves isolation anomalies in histories. See docs/checking.md. */
@NullMarked
package isofarm.checker;

import org.jspecify.annotations.NullMarked;
