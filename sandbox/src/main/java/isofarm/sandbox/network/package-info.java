/**
 * TCP, UDP and Unix sockets, entirely in the supervisor: no kernel port is bound, and no packet
 * leaves it.
 *
 * <p>All nodes share the loopback addresses and one space of ports. A packet between two different
 * nodes crosses their {@link isofarm.sandbox.network.Link}, which gives it a keyed latency and may
 * delay or hold it. All other traffic arrives at once: within a node, on Unix sockets, and to and
 * from the caller, which is node 0.
 */
@NullMarked
package isofarm.sandbox.network;

import org.jspecify.annotations.NullMarked;
