package isofarm.sandbox.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import isofarm.sandbox.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unsynced appends to files outside the data directory. They are at risk only once a rename or
 * a hard link gives their file a name in it. Overwrites and mapped files count as durable.
 *
 * <p>Each {@code link} is that of an open descriptor in /proc.
 */
public final class OutsideFiles {
  private record Key(long device, long inode) {
    static Key ofFile(FileStatus file) {
      return new Key(file.device(), file.inode());
    }
  }

  private final Map<Key, Long> durableSizesByKey = new HashMap<>();
  private final Set<Key> mappedKeys = new HashSet<>();

  OutsideFiles() {}

  /** Called before a write. */
  public void recordWrite(Path link) throws IOException {
    FileStatus file = findRegularFile(link);
    if (file != null && !mappedKeys.contains(Key.ofFile(file))) {
      durableSizesByKey.merge(Key.ofFile(file), file.size(), Math::min);
    }
  }

  public void recordSync(Path link) throws IOException {
    FileStatus file = findRegularFile(link);
    if (file != null) {
      durableSizesByKey.remove(Key.ofFile(file));
    }
  }

  public void recordMapping(Path link) throws IOException {
    FileStatus file = findRegularFile(link);
    if (file != null) {
      durableSizesByKey.remove(Key.ofFile(file));
      mappedKeys.add(Key.ofFile(file));
    }
  }

  void markAllDurable() {
    durableSizesByKey.clear();
  }

  /** See {@link Disk#renumberInodes}. */
  void renumberInode(long device, long oldNumber, long newNumber) {
    Long size = durableSizesByKey.remove(new Key(device, oldNumber));
    if (size != null) {
      durableSizesByKey.put(new Key(device, newNumber), size);
    }
    if (mappedKeys.remove(new Key(device, oldNumber))) {
      mappedKeys.add(new Key(device, newNumber));
    }
  }

  /** Forgets the file at {@code hostPath}, and returns how many of its first bytes are durable. */
  long takeDurableSize(Path hostPath) throws IOException {
    FileStatus file = Files.isSymbolicLink(hostPath) ? null : findRegularFile(hostPath);
    if (file == null) {
      return Files.readAttributes(hostPath, BasicFileAttributes.class, NOFOLLOW_LINKS).size();
    }
    Long size = durableSizesByKey.remove(Key.ofFile(file));
    return size == null ? file.size() : Math.min(size, file.size());
  }

  /** Also returns null if the descriptor is not open. */
  private static @Nullable FileStatus findRegularFile(Path link) {
    return FileStatus.findStatus(link).filter(FileStatus::isRegular).orElse(null);
  }
}
