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
 *
 * <p><b>Priorities.</b> Under half of the seeds, a thread keeps one delay of up to 500 µs, and
 * every scheduling point chooses again. The delay then acts as the priority of PCT (Burckhardt et
 * al., ASPLOS 2010): a favored thread runs until it blocks, and a starved one only when no other
 * can or after 500 µs. A thread draws another priority at random points.
 */
@NullMarked
package isofarm.sandbox.schedule;

import org.jspecify.annotations.NullMarked;
