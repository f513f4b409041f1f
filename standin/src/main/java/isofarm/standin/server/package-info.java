/**
 * The target protocol: RESP framing on a single-threaded event loop, the session state machine, and
 * noise. Only the event loop's thread touches an engine; the timer thread posts tasks to it.
 */
@NullMarked
package isofarm.standin.server;

import org.jspecify.annotations.NullMarked;
