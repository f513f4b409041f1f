/**
 * The search for thread races in the sandbox. A thread is suspended at a location that has had few
 * preemptions, and conflicting statements run until it resumes. {@link
 * isofarm.search.preempt.ScenarioSource} does so in short scenarios of its own, and {@link
 * isofarm.search.preempt.PreemptionSource} in the ordinary rounds.
 */
@NullMarked
package isofarm.search.preempt;

import org.jspecify.annotations.NullMarked;
