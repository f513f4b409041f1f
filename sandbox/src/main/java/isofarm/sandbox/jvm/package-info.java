/**
 * Preemption sites in a JVM, whose compiled code has no stable address.
 *
 * <p>{@link isofarm.sandbox.jvm.JavaAgent} passes each class of the application to the supervisor,
 * which inserts a call before every instruction that may touch shared state. That call stores the
 * site's identifier to one of two words of the shared page, and a table in that page says to which.
 * One word has a hardware watchpoint. So the guest executes the same instructions whether or not a
 * site is armed, and its profiles, compilations and allocations stay the same.
 */
@NullMarked
package isofarm.sandbox.jvm;

import org.jspecify.annotations.NullMarked;
