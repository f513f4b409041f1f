/** Findings and the cases that they shrink to. */
@NullMarked
package isofarm.history.finding;

import org.jspecify.annotations.NullMarked;
