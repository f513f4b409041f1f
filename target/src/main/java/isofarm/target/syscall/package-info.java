/**
 * Intercepts the system calls of a target, without root, by seccomp user notification
 * (seccomp_unotify(2)).
 *
 * <p>A short-lived thread installs a filter on itself and spawns the command, whose descendants all
 * inherit the filter. The kernel suspends each call that the filter selects, and queues a {@link
 * isofarm.target.syscall.Notification}. The {@link isofarm.target.syscall.Supervisor} passes it to
 * a {@link isofarm.target.syscall.CallHandler}, which lets the call continue, now or later, or
 * supplies its result. A handler sees a call before it runs, and never learns how it ended.
 */
@NullMarked
package isofarm.target.syscall;

import org.jspecify.annotations.NullMarked;
