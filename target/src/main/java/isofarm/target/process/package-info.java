/**
 * Starts and stops the processes of a target on Linux.
 *
 * <p>Each command runs in a session of its own, with an inherited marker, so that {@link
 * isofarm.target.process.ProcessTree} finds its descendants even if they detach. A watchdog shell
 * reads a pipe from this process; when the pipe closes, for whatever reason, it stops what is left
 * and removes the directories.
 */
@NullMarked
package isofarm.target.process;

import org.jspecify.annotations.NullMarked;
