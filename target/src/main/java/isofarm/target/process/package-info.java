/**
 * Starts and stops the processes of a target on Linux.
 *
 * <p>Each command runs in a session of its own, with an inherited marker, so that {@link
 * isofarm.target.process.ProcessTree} finds its descendants even if they detach. A watchdog shell
 * reads a pipe from this process; when the pipe closes, for whatever reason, it stops what is left
 * and removes the directories.
 *
 * <ul>
 *   <li>start: a command that exits, or is not ready within {@code start_timeout}, gives one
 *       message with the command line and its last log lines, and exit code 3.
 *   <li>ports: the kernel picks each port, and a machine-wide lock keeps other isofarm processes
 *       off it. No byte is sent until the listening socket is known to belong to the command; if
 *       another program took the port, the start is repeated. A command whose listener is foreign
 *       on two ports in a row, as with a container runtime, is trusted.
 *   <li>cores: a worker's slot shares its {@code cores} with its instances. {@code fuzz}, {@code
 *       proxy} and {@code doctor} do the same with a {@code resp} target and a client command, and
 *       {@code replay} from 10,000 steps on.
 *   <li>log: the last 32 KiB of standard output and standard error.
 *   <li>stop: SIGTERM to the whole process tree, SIGKILL after {@code stop_timeout}, then the
 *       directory is removed. The tree includes processes that detached or cleared their
 *       environment; their marker is the variable {@code ISOFARM_PROCESS} and the soft {@code
 *       RLIMIT_RSS}, which Linux ignores.
 *   <li>temporary files: each node has its own {@code TMPDIR} beside its data directory, which is
 *       emptied at each kill and removed with it. {@code JAVA_TOOL_OPTIONS} puts a JVM's temporary
 *       files and crash log there too; {@code replay --keep-data} keeps them. {@code TMPDIR} in
 *       {@code target.env} turns this off.
 *   <li>shared memory: after a stop, System V segments that the node created, and files in {@code
 *       /dev/shm} that appeared after its start and that it had mapped, are removed unless another
 *       process uses them. A crash can leave those of its last 2 seconds, and the segments of
 *       processes that started after readiness.
 *   <li>SIGKILL of isofarm: a detached watchdog shell stops the processes and removes the
 *       directories.
 *   <li>reuse: shrinking trials may reuse an instance after {@code RESET}, or under a new key
 *       prefix if the target lacks {@code reset}, but after an unknown commit only once it has
 *       recovered from faults.
 *   <li>{@code max_instances}: bounds starting, running and stopping instances together; idle ones
 *       give way to a slot that needs one. Without it, instances of several nodes are limited to
 *       60% of the memory.
 * </ul>
 */
@NullMarked
package isofarm.target.process;

import org.jspecify.annotations.NullMarked;
