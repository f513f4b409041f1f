/**
 * The emulated kernel's state of nodes, processes and threads. All state of an instance that is not
 * in the kernel or in guest memory is reachable from one {@link isofarm.sandbox.guest.Machine}.
 *
 * <p>Every guest thread is in a ptrace stop except the one that the supervisor waits for. So the
 * supervisor reads and writes guest memory without races, and what the real kernel does for one
 * thread, such as choosing the receiver of a signal, is deterministic.
 */
@NullMarked
package isofarm.sandbox.guest;

import org.jspecify.annotations.NullMarked;
