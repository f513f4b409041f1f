/**
 * The system calls that stop for the supervisor, one class for each family.
 *
 * <p>A {@link isofarm.sandbox.call.CallHandler} never waits. It either has a result, or adds the
 * thread to wait queues and is run again when the thread wakes. Where the kernel's own behavior is
 * deterministic and has a nonblocking form, as for wait4, file locks and System V semaphores, the
 * handler executes that form and only the waiting is emulated.
 *
 * <p>A call without a handler throws {@link isofarm.sandbox.error.UnsupportedTargetException}.
 */
@NullMarked
package isofarm.sandbox.call;

import org.jspecify.annotations.NullMarked;
