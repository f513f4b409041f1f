package isofarm.sandbox.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import isofarm.sandbox.disk.NameChange.EmptyDirectory;
import isofarm.sandbox.disk.NameChange.Entry;
import isofarm.sandbox.disk.NameChange.ExchangedEntry;
import isofarm.sandbox.disk.NameChange.MovedFile;
import isofarm.sandbox.disk.NameChange.RetainedFile;
import isofarm.sandbox.linux.FileAttributes;
import isofarm.sandbox.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes and logs the operations on directories. Paths are the guest's, and their parents contain
 * no symbolic link.
 */
public final class DirectoryLog {
  private static final int OWNER_WRITE_EXECUTE = 0300;

  private final ChangeLog log;
  private final InodeTable inodes;
  private final ContentLog contents;
  private final OutsideFiles outsideFiles;
  private int retainedCount;

  DirectoryLog(ChangeLog log, InodeTable inodes, ContentLog contents, OutsideFiles outsideFiles) {
    this.contents = contents;
    this.outsideFiles = outsideFiles;
    this.log = log;
    this.inodes = inodes;
  }

  /** {@code path} is in the data directory. With {@code isLink}, its inode already exists. */
  public long createEntry(Path path, boolean isLink, KernelCall call) throws IOException {
    long result = call.executeCall();
    boolean isImported = isLink && inodes.findKnownInode(inodes.getHostPath(path)) == null;
    DiskFile file = result < 0 ? null : inodes.findEntry(path);
    if (file == null) {
      return result;
    }
    if (isImported) {
      outsideFiles.importFile(file, contents);
    }
    long sequence = log.allocateSequence();
    if (isImported && file.isRegular) {
      // As in moveEntryIn, the creation was not logged.
      file.inode.recordMetadataChange(sequence);
      file.inode.hasOutsideName = true;
    } else if (isLink
        && Files.getAttribute(file.hostPath, "unix:nlink", NOFOLLOW_LINKS).equals(1)) {
      // The first name of an O_TMPFILE counts as its creation.
      file.inode.recordMetadataChange(sequence);
    } else if (isLink) {
      file.inode.syncSequence = sequence;
    } else {
      inodes.removeInode(file.inode);
      requireNonNull(inodes.findEntry(path)).inode.recordMetadataChange(sequence);
    }
    addChange(sequence, (isLink ? "the link " : "the creation of ") + file.name, path, null, null);
    return result;
  }

  /** {@code path} is in the data directory. */
  public long deleteEntry(Path path, KernelCall call) throws IOException {
    DiskFile file = inodes.findEntry(path);
    if (file == null) {
      return call.executeCall();
    }
    Entry removed = retainEntry(file);
    long result = call.executeCall();
    if (result < 0) {
      removed.releaseEntry();
    } else {
      file.inode.syncSequence = log.allocateSequence();
      addChange(log.getSequence(), "the deletion of " + file.name, path, null, removed);
    }
    return result;
  }

  /** At least one of the paths is in the data directory. */
  public long renameEntry(Path source, Path target, boolean isExchange, KernelCall call)
      throws IOException {
    DiskFile moved = inodes.findEntry(source);
    DiskFile replaced = inodes.findEntry(target);
    if (!inodes.containsPath(source) && !isExchange) {
      return moveEntryIn(source, target, replaced, call);
    } else if (!inodes.containsPath(target)
        && !isExchange
        && moved != null
        && !moved.isDirectory
        && !Files.exists(inodes.getHostPath(target), NOFOLLOW_LINKS)) {
      return moveFileOut(source, target, moved, call);
    } else if (!inodes.containsPath(source) || !inodes.containsPath(target)) {
      // The model cannot undo this, so the journal happens to be committed after it.
      long result = call.executeCall();
      log.commitJournal(log.allocateSequence());
      return result;
    } else if (moved == null || (replaced != null && replaced.inode == moved.inode)) {
      return call.executeCall();
    }
    Entry removed =
        replaced == null
            ? null
            : isExchange
                ? new ExchangedEntry(moved.hostPath, allocateRetainedPath())
                : retainEntry(replaced);
    long result = call.executeCall();
    if (result < 0) {
      if (removed != null) {
        removed.releaseEntry();
      }
      return result;
    }
    long sequence = log.allocateSequence();
    moved.inode.syncSequence = sequence;
    moved.inode.path = inodes.getHostPath(target);
    if (replaced != null) {
      replaced.inode.syncSequence = sequence;
    }
    recordParentChange(source, sequence);
    addChange(
        sequence,
        (isExchange ? "the exchange of %s and %s" : "the renaming of %s to %s")
            .formatted(moved.name, inodes.formatName(target)),
        target,
        moved.hostPath,
        removed);
    return result;
  }

  /** Called before a change of the size or the link count of the file at {@code outsidePath}. */
  public void recordOutsideChange(Path outsidePath) {
    outsideFiles.recordMetadataChange(inodes.getHostPath(outsidePath));
  }

  /**
   * Called before an unlogged rename or link of {@code outsidePath}. Undoing the rename of a file
   * to that path or below it would afterwards leave the file with two names.
   */
  public void commitRenamesTo(Path outsidePath) throws IOException {
    Path hostPath = inodes.getHostPath(outsidePath).normalize();
    outsideFiles.recordMetadataChange(hostPath);
    for (Change change : log.listChanges()) {
      if (change instanceof NameChange name
          && name.removed() instanceof MovedFile moved
          && moved.outsidePath().startsWith(hostPath)) {
        log.commitJournal(name.sequence());
      }
    }
  }

  /** Commits each rename whose outside directory an unlogged chmod has since made read-only. */
  void commitIrreversibleRenames() throws IOException {
    for (Change change : log.listChanges()) {
      if (change instanceof NameChange name) {
        Path path = name.removed() instanceof MovedFile moved ? moved.outsidePath() : name.source();
        if (path != null
            && !path.startsWith(inodes.hostDirectory)
            && FileStatus.findStatus(requireNonNull(path.getParent()))
                .filter(parent -> (parent.mode() & OWNER_WRITE_EXECUTE) != OWNER_WRITE_EXECUTE)
                .isPresent()) {
          log.commitJournal(name.sequence());
        }
      }
    }
  }

  private long moveFileOut(Path source, Path target, DiskFile moved, KernelCall call)
      throws IOException {
    Entry retained = retainEntry(moved);
    long result = call.executeCall();
    if (inodes.findEntry(source) != null) {
      retained.releaseEntry();
      return result;
    }
    long sequence = log.allocateSequence();
    outsideFiles.renameSequence = sequence;
    moved.inode.syncSequence = sequence;
    moved.inode.hasOutsideName = true;
    addChange(
        sequence,
        "the renaming of %s to %s".formatted(moved.name, target),
        source,
        null,
        new MovedFile(retained, inodes.getHostPath(target).normalize()));
    return result;
  }

  private long moveEntryIn(Path source, Path target, @Nullable DiskFile replaced, KernelCall call)
      throws IOException {
    Entry removed = replaced == null ? null : retainEntry(replaced);
    long result = call.executeCall();
    DiskFile moved = result < 0 ? null : inodes.findEntry(target);
    if (moved == null || (replaced != null && replaced.inode == moved.inode)) {
      if (removed != null) {
        removed.releaseEntry();
      }
      return result;
    }
    try (Stream<Path> paths = Files.walk(moved.hostPath)) {
      for (Path path : paths.sorted().toList()) {
        outsideFiles.importFile(
            requireNonNull(inodes.findEntry(target.resolve(moved.hostPath.relativize(path)))),
            contents);
      }
    }
    long sequence = log.allocateSequence();
    outsideFiles.renameSequence = sequence;
    // The creation was not logged, so any sync of the file commits its new name.
    moved.inode.recordMetadataChange(sequence);
    moved.inode.path = moved.hostPath;
    addChange(
        sequence,
        "the renaming of %s to %s".formatted(source, moved.name),
        target,
        inodes.getHostPath(source).normalize(),
        removed);
    return result;
  }

  /** Makes the next fsync of {@code file} commit the journal up to now. */
  public void touchInode(DiskFile file) {
    file.inode.syncSequence = log.allocateSequence();
  }

  /** {@code call} changes the permissions or the extended attributes of {@code file}. */
  public long changeAttributes(DiskFile file, String description, KernelCall call)
      throws IOException {
    FileAttributes oldAttributes = FileAttributes.readAttributes(file.hostPath);
    long result = call.executeCall();
    if (result >= 0) {
      touchInode(file);
      if (!FileAttributes.readAttributes(file.hostPath).equals(oldAttributes)) {
        log.addChange(
            new AttributeChange(log.getSequence(), description, file.inode, oldAttributes));
      }
    }
    return result;
  }

  private Entry retainEntry(DiskFile file) throws IOException {
    if (file.isDirectory) {
      return new EmptyDirectory(inodes, file.inode, FileAttributes.readAttributes(file.hostPath));
    }
    file.inode.path = Files.createLink(allocateRetainedPath(), file.hostPath);
    file.inode.retainedLinkCount++;
    return new RetainedFile(file.inode, file.inode.path);
  }

  private Path allocateRetainedPath() {
    return inodes.retentionDirectory.resolve(String.valueOf(retainedCount++));
  }

  private void addChange(
      long sequence, String description, Path path, @Nullable Path source, @Nullable Entry removed)
      throws IOException {
    recordParentChange(path, sequence);
    log.addChange(new NameChange(sequence, description, inodes.getHostPath(path), source, removed));
  }

  private void recordParentChange(Path path, long sequence) throws IOException {
    DiskFile parent = inodes.findEntry(requireNonNull(path.getParent()));
    if (parent != null) {
      parent.inode.recordMetadataChange(sequence);
    }
  }
}
