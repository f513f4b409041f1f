/**
 * The search for thread races in the sandbox. While the ordinary rounds run, a thread is suspended
 * at a location that has had few preemptions, and conflicting statements run until it resumes.
 */
@NullMarked
package isofarm.search.preempt;

import org.jspecify.annotations.NullMarked;
