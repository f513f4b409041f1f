/**
 * Chooses the thread that runs next.
 *
 * <p><b>Keyed choices.</b> There is no shared random stream. A choice is a hash of the seed, the
 * identity of the thread or link that it concerns, and the number of that object's choices since
 * the seed was set. A change in one node therefore leaves the choices of the others as they were.
 *
 * <p><b>Bounded delay.</b> A thread that becomes runnable draws a due time at most 50 µs ahead, and
 * the earliest due time runs first, for at most 32 scheduling points. So a thread is overtaken only
 * by threads that became runnable within 50 µs after it.
 */
@NullMarked
package isofarm.sandbox.schedule;

import org.jspecify.annotations.NullMarked;
