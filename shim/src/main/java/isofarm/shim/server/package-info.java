/**
 * The transport of the target protocol: an event loop, RESP framing and batches. A store that never
 * blocks a thread can implement {@link isofarm.shim.server.Service} directly. Strings have one
 * ISO-8859-1 character for each byte.
 *
 * <p>The package has no lambdas, whose bootstrap would lengthen the start of every instance.
 */
@NullMarked
package isofarm.shim.server;

import org.jspecify.annotations.NullMarked;
