package isofarm.target.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The creations, renames and truncations in one directory that a power loss can revert.
 *
 * <p>Databases rely on a journaling file system, which commits such changes in order, and commits
 * all of them at a sync of any file. So this log reverts only a suffix of the changes since the
 * latest sync, and keeps a change with all earlier ones wherever it is in doubt. Changes are
 * recorded before their calls execute, so each is reverted only if its effect is present.
 */
final class MetadataLog {
  private static final int MAX_CHANGE_COUNT = 128;
  private static final int MAX_SAVED_BYTES = 16 << 20;

  private interface Change {
    /** Returns false, without an effect, if the change has to be kept. */
    boolean revertChange() throws IOException;
  }

  /** A file that was written stays, because recovery is harder with an empty file than without. */
  private record Creation(Path file) implements Change {
    @Override
    public boolean revertChange() throws IOException {
      return Files.isRegularFile(file, NOFOLLOW_LINKS)
          && Files.size(file) == 0
          && file.toFile().delete();
    }
  }

  /**
   * A file that a rename replaces. A hard link would change the link count that the target sees.
   */
  private record ReplacedFile(RandomAccessFile content, Map<String, Object> attributes) {
    void restoreFile(Path path) throws IOException {
      try (content) {
        Files.copy(Channels.newInputStream(content.getChannel()), path);
      }
      for (Map.Entry<String, Object> attribute : attributes.entrySet()) {
        Files.setAttribute(path, "unix:" + attribute.getKey(), attribute.getValue());
      }
    }
  }

  private record Rename(
      Path source, Path destination, Object inode, @Nullable ReplacedFile replacedFile)
      implements Change {
    @Override
    public boolean revertChange() throws IOException {
      if (!hasInode(destination, inode)
          || Files.exists(source, NOFOLLOW_LINKS)
          || !destination.toFile().renameTo(source.toFile())) {
        return false;
      }
      if (replacedFile != null) {
        replacedFile.restoreFile(destination);
      }
      return true;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Truncation(Path file, Object inode, long size, byte[] removedBytes)
      implements Change {
    @Override
    public boolean revertChange() throws IOException {
      if (!hasInode(file, inode) || Files.size(file) != size || !Files.isWritable(file)) {
        return false;
      }
      Files.write(file, removedBytes, StandardOpenOption.APPEND);
      return true;
    }
  }

  private final Path directory;
  private final Deque<Change> changes = new ArrayDeque<>();
  private long savedByteCount;

  MetadataLog(Path directory) {
    this.directory = directory;
  }

  /** Records that {@code file} is about to be opened with O_CREAT or O_TRUNC. */
  void recordOpen(Path file, boolean truncates) throws IOException {
    if (file.startsWith(directory) && Files.notExists(file, NOFOLLOW_LINKS)) {
      addChange(new Creation(file));
    } else if (truncates) {
      recordTruncation(file, 0);
    } else if (!isDataFile(file)) {
      commitChanges();
    }
  }

  void recordRename(Path source, Path destination) throws IOException {
    boolean replacesFile = Files.exists(destination, NOFOLLOW_LINKS);
    if (!isDataFile(source)
        || !(replacesFile ? isDataFile(destination) : destination.startsWith(directory))
        || (replacesFile && !Files.getAttribute(destination, "unix:nlink").equals(1))) {
      commitChanges();
      return;
    }
    addChange(
        new Rename(
            source,
            destination,
            UndoLog.readInode(source),
            replacesFile ? openReplacedFile(destination) : null));
  }

  /** Records that {@code file} is about to get {@code size}. {@link UndoLog} reverts a growth. */
  void recordTruncation(Path file, long size) throws IOException {
    if (!isDataFile(file) || size < 0) {
      commitChanges();
      return;
    }
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "r")) {
      long removedCount = content.length() - size;
      if (savedByteCount + removedCount > MAX_SAVED_BYTES) {
        commitChanges();
      } else if (removedCount > 0) {
        byte[] removedBytes = new byte[(int) removedCount];
        content.seek(size);
        content.readFully(removedBytes);
        savedByteCount += removedCount;
        addChange(new Truncation(file, UndoLog.readInode(file), size, removedBytes));
      }
    }
  }

  /** A write commits its file's truncation, since {@link UndoLog} reverts to the truncated size. */
  void recordWrite(Path path) throws IOException {
    if (savedByteCount > 0) {
      Object inode = UndoLog.readInode(path);
      if (changes.stream()
          .anyMatch(change -> change instanceof Truncation each && each.inode().equals(inode))) {
        commitChanges();
      }
    }
  }

  private static ReplacedFile openReplacedFile(Path file) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(file, "unix:mode,uid,gid");
    return new ReplacedFile(new RandomAccessFile(file.toFile(), "r"), attributes);
  }

  private void addChange(Change change) throws IOException {
    changes.add(change);
    if (changes.size() > MAX_CHANGE_COUNT) {
      commitChanges();
    }
  }

  /** Makes every change so far survive a power loss. */
  void commitChanges() throws IOException {
    savedByteCount = 0;
    while (!changes.isEmpty()) {
      if (changes.remove() instanceof Rename rename && rename.replacedFile() != null) {
        rename.replacedFile().content().close();
      }
    }
  }

  /** Requires that no process uses the directory. */
  void revertChanges() throws IOException {
    while (!changes.isEmpty() && changes.getLast().revertChange()) {
      changes.removeLast();
    }
    commitChanges();
  }

  private boolean isDataFile(Path file) {
    return file.startsWith(directory) && Files.isRegularFile(file, NOFOLLOW_LINKS);
  }

  private static boolean hasInode(Path file, Object inode) throws IOException {
    return Files.isRegularFile(file, NOFOLLOW_LINKS) && UndoLog.readInode(file).equals(inode);
  }
}
