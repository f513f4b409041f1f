/**
 * The model of a node's disk: which changes of its data directory are durable, and what a power
 * loss or a failing device does to the others.
 *
 * <p>The files of the instance play the page cache. Each change is logged with what undoes it, and
 * leaves the log when it is durable. The rules are those that ext4 and XFS have in common:
 *
 * <ul>
 *   <li>Metadata reaches the disk in order, through one journal. That covers directory operations,
 *       truncations, and the allocation that a write to a new block or beyond the size needs.
 *   <li>A sync commits the journal up to the last change of that inode's metadata, and no further.
 *       For fdatasync only the creation, the size and the allocation count.
 *   <li>Each 512-byte sector has any version that it has had since its last sync.
 *   <li>A new size can be durable before its data, which then reads as zeros.
 *   <li>Direct writes and sync_file_range reach only the device's cache, which any sync flushes.
 * </ul>
 *
 * <p>Where the model simplifies, it makes more changes durable, as background writeback could.
 */
@NullMarked
package isofarm.sandbox.disk;

import org.jspecify.annotations.NullMarked;
