/**
 * The interface of x86-64 Linux as the tracer uses it: system call and error numbers, ptrace,
 * access to another process's memory, and /proc. Nothing here emulates anything.
 *
 * <p>The kernel accepts ptrace requests only from the thread that attached, so all objects of this
 * package belong to one tracer thread. {@link isofarm.sandbox.linux.Watchdog} is the exception, and
 * the only user of real time.
 */
@NullMarked
package isofarm.sandbox.linux;

import org.jspecify.annotations.NullMarked;
