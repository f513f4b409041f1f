package isofarm.sandbox.disk;

import isofarm.sandbox.linux.ProcFiles;
import java.nio.file.Path;

/** A file or a directory of the data directory, as one system call sees it. */
public final class DiskFile {
  /** The path relative to the data directory. */
  public final String name;

  public final long size;
  public final boolean isRegular;
  public final boolean isDirectory;
  final Inode inode;
  final Path hostPath;

  DiskFile(
      String name, long size, boolean isRegular, boolean isDirectory, Inode inode, Path hostPath) {
    this.name = name;
    this.size = size;
    this.isRegular = isRegular;
    this.isDirectory = isDirectory;
    this.inode = inode;
    this.hostPath = hostPath;
  }

  /** Returns how many bytes can be written at {@code offset} of a full disk. */
  public long countAllocatedBytes(long offset) {
    return inode.countAllocatedBytes(offset);
  }

  public boolean isMappedBy(ProcFiles.Mapping mapping) {
    return Disk.parseInodeNumber(mapping) == inode.number;
  }

  public boolean isSameFile(DiskFile other) {
    return inode == other.inode;
  }

  /** Returns whether a writeback has failed since the node's start. */
  public boolean hasWritebackError() {
    return inode.errorSequence > 0;
  }

  /** Makes the syncs of {@code owner} ignore the writebacks that have failed so far. */
  public void suppressWritebackError(long owner) {
    inode.informedOwners.add(owner);
  }
}
