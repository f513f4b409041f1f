package isofarm.sandbox.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unsynced appends to files outside the data directory. They are at risk only once a rename
 * moves their file into it. Overwrites and mapped files count as durable.
 *
 * <p>Each {@code link} is that of an open descriptor in /proc.
 */
public final class OutsideFiles {
  private final Map<Object, Long> durableSizesByKey = new HashMap<>();
  private final Set<Object> mappedKeys = new HashSet<>();

  OutsideFiles() {}

  /** Called before a write. */
  public void recordWrite(Path link) throws IOException {
    BasicFileAttributes file = findRegularFile(link);
    if (file != null && !mappedKeys.contains(file.fileKey())) {
      durableSizesByKey.merge(file.fileKey(), file.size(), Math::min);
    }
  }

  public void recordSync(Path link) throws IOException {
    BasicFileAttributes file = findRegularFile(link);
    if (file != null) {
      durableSizesByKey.remove(file.fileKey());
    }
  }

  public void recordMapping(Path link) throws IOException {
    BasicFileAttributes file = findRegularFile(link);
    if (file != null) {
      durableSizesByKey.remove(file.fileKey());
      mappedKeys.add(file.fileKey());
    }
  }

  void markAllDurable() {
    durableSizesByKey.clear();
  }

  /** Forgets the file at {@code hostPath}, and returns how many of its first bytes are durable. */
  long takeDurableSize(Path hostPath) throws IOException {
    BasicFileAttributes file =
        Files.readAttributes(hostPath, BasicFileAttributes.class, NOFOLLOW_LINKS);
    Long size = durableSizesByKey.remove(file.fileKey());
    return size == null ? file.size() : Math.min(size, file.size());
  }

  private static @Nullable BasicFileAttributes findRegularFile(Path link) throws IOException {
    try {
      BasicFileAttributes file = Files.readAttributes(link, BasicFileAttributes.class);
      return file.isRegularFile() ? file : null;
    } catch (FileSystemException e) {
      // The descriptor is not open.
      return null;
    }
  }
}
