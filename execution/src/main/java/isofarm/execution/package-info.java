/** Releases statements one at a time and waits for quiescence after each. */
@NullMarked
package isofarm.execution;

import org.jspecify.annotations.NullMarked;
