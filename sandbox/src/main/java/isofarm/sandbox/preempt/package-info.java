/** Suspends threads at chosen locations of their code. */
@NullMarked
package isofarm.sandbox.preempt;

import org.jspecify.annotations.NullMarked;
