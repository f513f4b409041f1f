/** Releases statements one at a time and waits for quiescence after each. */
@NullMarked
package isofarm.scheduler.execution;

import org.jspecify.annotations.NullMarked;
