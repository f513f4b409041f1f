/**
 * The faults of a node's data directory: held writes and syncs, and the loss of unsynced data.
 *
 * <p>With {@code execution: native}, or where the sandbox is unavailable, {@code power-loss}
 * reverts each file's content and size to its last sync, and the latest creations, renames and
 * truncations. It tears and reorders nothing, and falls inside a statement only by a race or a
 * hold. These changes then always survive, so a missing sync of them goes unnoticed:
 *
 * <ul>
 *   <li>deletions, links, and changes of directories
 *   <li>the creation or truncation of a file that is written afterwards, and any change of a name
 *       before the last sync of <em>any</em> file
 *   <li>writes with {@code O_SYNC}, {@code O_DSYNC} or {@code O_DIRECT}, and mapped writes to a
 *       file above 4 MiB
 *   <li>the oldest unsynced files, beyond 128 of them or 16 MiB of overwritten data
 * </ul>
 *
 * <p>A target is then refused if it calls {@code msync}, {@code io_submit} or {@code
 * io_uring_setup}.
 */
@NullMarked
package isofarm.target.disk;

import org.jspecify.annotations.NullMarked;
