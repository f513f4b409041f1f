/**
 * Runs unmodified x86-64 Linux programs deterministically: one thread at a time, with virtual time,
 * seeded randomness and an emulated network. Equal options and equal calls give one execution.
 * {@link isofarm.sandbox.Sandbox} is the entry point, and knows nothing about campaigns.
 *
 * <p>A seccomp filter stops a thread at each system call that can block or show the host. The
 * supervisor, its ptrace tracer, then emulates the call and chooses the thread that runs next. When
 * all threads are blocked, the time jumps to the next timer.
 *
 * <p>The packages, each of which uses only earlier ones: {@code error}, {@code linux}, {@code
 * namespace}, {@code time}, {@code schedule}, {@code file}, {@code network}, {@code guest}, {@code
 * code}, {@code spin}, {@code call} and {@code snapshot}. journal/sandbox-supervisor.md has the
 * reasons and the measurements.
 */
@NullMarked
package isofarm.sandbox;

import org.jspecify.annotations.NullMarked;
