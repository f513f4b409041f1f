/**
 * Writes the ELF core file of a stopped process on x86-64, sandboxed or not.
 *
 * <p>The kernel writes a core only when it kills a process, and gcore cannot attach to a traced
 * one. The content follows the default {@code coredump_filter} of core(5). Code is not included, so
 * a debugger reads it from its files, without the breakpoints and jumps that the sandbox has
 * patched in.
 */
@NullMarked
package isofarm.sandbox.core;

import org.jspecify.annotations.NullMarked;
