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
 * core}, {@code namespace}, {@code time}, {@code schedule}, {@code file}, {@code network}, {@code
 * guest}, {@code code}, {@code spin}, {@code call} and {@code snapshot}.
 * journal/sandbox-supervisor.md has the reasons and the measurements.
 *
 * <p>Modification times are virtual. The common files under {@code /proc} describe an idle machine
 * with 8 GiB of memory. Any other file under {@code /proc} or {@code /sys} is absent if the
 * database first asks for it while it starts. If it first asks later, it gets the host's file,
 * which can make runs differ.
 *
 * <h2>What a database may use</h2>
 *
 * <p>A database may use threads, processes, signals, futexes, timers, pipes, {@code epoll}, {@code
 * poll}, {@code select}, inotify, TCP, UDP and Unix sockets, file locks, and System V shared memory
 * and semaphores. Crashes and the reports of AddressSanitizer, ThreadSanitizer, UBSan and Go's race
 * detector have the same titles as in native runs. LeakSanitizer is switched off.
 *
 * <h2>Refused features</h2>
 *
 * <p>The sandbox refuses some features with an error, as an older kernel would. Most programs then
 * use another call.
 *
 * <ul>
 *   <li>io_uring, kernel AIO, NUMA policies, pidfds, {@code splice} with a pipe or socket, and
 *       calls newer than Linux 5.9.
 *   <li>Addresses other than the loopback address, and servers on the machine that the target has
 *       not started itself.
 *   <li>The modes of {@code fallocate} that tmpfs lacks, and {@code O_DIRECT} before Linux 6.6.
 *   <li>New files directly in a directory of the host that has a mount point below it, such as
 *       {@code /}.
 * </ul>
 *
 * <h2>Unsupported features</h2>
 *
 * <p>The following end a run with an error of the sandbox, which is never reported as a failure of
 * the database:
 *
 * <ul>
 *   <li>{@code ptrace}, signals that stop a process, {@code execve} in a process with several
 *       threads, and passing descriptors through a Unix socket.
 *   <li>A call that blocks in the real kernel, such as opening a named pipe.
 *   <li>A computation of more than about 2 seconds without any system call or clock read. One that
 *       outlasts {@code statement_timeout} is taken for an endless loop.
 *   <li>Any other system call that the sandbox does not know.
 * </ul>
 *
 * <p>Some behavior is simpler than the kernel's. TCP has no keepalive, retransmission timeout or
 * limit on the backlog, and timers of CPU time never expire.
 */
@NullMarked
package isofarm.sandbox;

import org.jspecify.annotations.NullMarked;
