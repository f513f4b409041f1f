/**
 * The model of a node's disk: which changes of its data directory are durable, and what a power
 * loss or a failing device does to the others.
 *
 * <p>The files of the instance play the page cache. Each change is logged with what undoes it, and
 * leaves the log when it is durable. The rules are those that ext4 and XFS have in common:
 *
 * <ul>
 *   <li>Metadata reaches the disk in order, through one journal. That covers directory operations,
 *       truncations, permissions, extended attributes, and the allocation that a write to a new
 *       block or beyond the size needs.
 *   <li>A sync commits the journal up to the last change of that inode's metadata, and no further.
 *       For fdatasync only the creation, the size and the allocation count.
 *   <li>Each 512-byte sector has any version that it has had since its last sync.
 *   <li>A new size can be durable before its data, which then reads as zeros.
 *   <li>Direct writes and sync_file_range reach only the device's cache, which any sync flushes.
 * </ul>
 *
 * <p>Where the model simplifies, it makes more changes durable, as background writeback could.
 *
 * <p>Files outside {@code {data_dir}} survive, but one that is renamed or linked into it can lose
 * its unsynced writes. The model also keeps what was written before the first start was complete or
 * before a {@code RESET}, and the oldest changes once more than 1,024 of them or 64 MiB are
 * unsynced.
 *
 * <h2>{@code disk-error}</h2>
 *
 * <ul>
 *   <li>{@code shorten-write}: A write returns after half of its bytes.
 *   <li>{@code fill-disk}: A write that needs a new block ends before that block or gets {@code
 *       ENOSPC}. So do {@code fallocate} and the creation of a file.
 *   <li>{@code fail-write}: A write gets {@code EIO}.
 *   <li>{@code fail-sync}: A sync gets {@code EIO}. Its data can still reach the disk.
 *   <li>{@code fail-writeback}: A sync gets {@code EIO}, and its data is discarded, as Linux does
 *       after a device error. The process can still read it, and a second sync succeeds, but it is
 *       gone after a restart or a direct read unless its page was written again. See {@link
 *       isofarm.sandbox.disk.DiscardedPages}.
 * </ul>
 */
@NullMarked
package isofarm.sandbox.disk;

import org.jspecify.annotations.NullMarked;
