/**
 * Virtual time. It advances by a fixed amount for each intercepted call and each clock read, and
 * jumps to the next timer when no thread is runnable. All values are nanoseconds.
 */
@NullMarked
package isofarm.sandbox.time;

import org.jspecify.annotations.NullMarked;
