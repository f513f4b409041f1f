/**
 * The instructions that show the host without a system call: rdtsc, rdtscp, cpuid, rdpid, rdrand
 * and rdseed. When a program or library is mapped, each of them becomes an int3 and is emulated.
 *
 * <p>{@link isofarm.sandbox.code.Redirection} patches the most frequent system calls, so that they
 * need no stop.
 *
 * <p>A byte is replaced only if it is certainly code: it lies in a function of the unwind table,
 * and decoding that function from its start reaches both the byte and the function's end. So
 * generated code and code without an unwind table stay as they are, and may differ between runs.
 */
@NullMarked
package isofarm.sandbox.code;

import org.jspecify.annotations.NullMarked;
