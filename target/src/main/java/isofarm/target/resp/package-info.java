/**
 * The adapter for the target protocol: RESP2 over TCP. The calling thread does all I/O on
 * non-blocking sockets, so a statement involves no thread switch inside this process.
 */
@NullMarked
package isofarm.target.resp;

import org.jspecify.annotations.NullMarked;
