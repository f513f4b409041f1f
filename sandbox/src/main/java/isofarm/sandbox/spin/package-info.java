/**
 * Ends loops that wait for another thread without a system call.
 *
 * <p>A {@link isofarm.sandbox.spin.YieldPoint} is a breakpoint that acts as sched_yield. Like the
 * seed, the set of them is an input of a run. When a thread uses CPU time without a stop, {@link
 * isofarm.sandbox.spin.SpinDetector} finds its loop and adds a point. That happens at a real time,
 * so the run is not reproducible; one that starts with the new point is.
 */
@NullMarked
package isofarm.sandbox.spin;

import org.jspecify.annotations.NullMarked;
