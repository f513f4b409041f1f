package isofarm.sandbox.disk;

import static isofarm.sandbox.linux.FileTrees.deleteTree;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import isofarm.sandbox.linux.FileAttributes;
import isofarm.sandbox.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/**
 * An operation on directories, which has given {@code path} another inode or none. Paths are those
 * of the host, and valid once all later operations have been undone.
 *
 * @param source the previous name of the inode that is now at {@code path}; null if it had none
 * @param removed what {@code path} named before; null if it did not exist
 */
record NameChange(
    long sequence, String description, Path path, @Nullable Path source, @Nullable Entry removed)
    implements Change {
  /** What an operation has removed from a directory. */
  sealed interface Entry {
    void restoreEntry(Path path) throws IOException;

    /** Called when the removal is durable. */
    default void releaseEntry() throws IOException {}
  }

  /** A file, which {@code link} outside the data directory keeps alive. */
  record RetainedFile(Inode inode, Path link) implements Entry {
    @Override
    public void restoreEntry(Path path) throws IOException {
      inode.path = Files.move(link, path);
      inode.retainedLinkCount--;
    }

    @Override
    public void releaseEntry() throws IOException {
      inode.isDeleted = Files.getAttribute(link, "unix:nlink", NOFOLLOW_LINKS).equals(1);
      inode.retainedLinkCount--;
      Files.delete(link);
    }
  }

  /** A file that has been renamed to {@code outsidePath}, where later changes are not logged. */
  record MovedFile(Entry retained, Path outsidePath) implements Entry {
    @Override
    public void restoreEntry(Path path) throws IOException {
      retained.restoreEntry(path);
      if (FileStatus.findEntryStatus(outsidePath)
          .map(FileStatus::inode)
          .equals(FileStatus.findEntryStatus(path).map(FileStatus::inode))) {
        Files.delete(outsidePath);
      }
    }

    @Override
    public void releaseEntry() throws IOException {
      retained.releaseEntry();
    }
  }

  record EmptyDirectory(InodeTable inodes, Inode inode, FileAttributes attributes)
      implements Entry {
    @Override
    public void restoreEntry(Path path) throws IOException {
      attributes.restoreAttributes(Files.createDirectory(path));
      inodes.replaceInode(inode, path);
    }
  }

  /** The other inode of RENAME_EXCHANGE, which is at {@code otherPath}. */
  record ExchangedEntry(Path otherPath, Path temporaryPath) implements Entry {
    @Override
    public void restoreEntry(Path path) throws IOException {
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  @Override
  public long getSequence() {
    return sequence;
  }

  @Override
  public boolean isJournaled() {
    return true;
  }

  @Override
  public String describeLoss() {
    return "lost " + description;
  }

  void undoChange() throws IOException {
    if (removed instanceof ExchangedEntry exchanged) {
      Files.move(exchanged.otherPath, exchanged.temporaryPath, StandardCopyOption.ATOMIC_MOVE);
    }
    // A name can also have been taken by something that is not logged, such as a Unix socket.
    if (source != null) {
      deleteTree(source);
      // The deletion of a directory outside the data directory is not logged.
      Files.createDirectories(source.getParent());
      Files.move(path, source, StandardCopyOption.ATOMIC_MOVE);
    } else {
      deleteTree(path);
    }
    if (removed != null) {
      removed.restoreEntry(path);
    }
  }
}
