package isofarm.sandbox.disk;

import isofarm.sandbox.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unsynced growth of files outside the data directory. It is at risk only once a rename or a
 * hard link gives its file a name in that directory. Overwrites of synced bytes count as durable.
 *
 * <p>Each {@code link} is that of an open descriptor in /proc.
 */
public final class OutsideFiles {
  /**
   * What has happened to a file since its last sync.
   *
   * @param durableSize how many of its first bytes are durable
   * @param resizedSize the size from its last ftruncate or fallocate, which the journal has
   */
  private record Growth(long durableSize, long resizedSize) {}

  private record Key(long device, long inode) {
    static Key ofFile(FileStatus file) {
      return new Key(file.device(), file.inode());
    }
  }

  private final Map<Key, Growth> growthsByKey = new HashMap<>();
  private final Set<Key> mappedKeys = new HashSet<>();

  OutsideFiles() {}

  /** Called before a write. */
  public void recordWrite(Path link) {
    FileStatus file = findRegularFile(link);
    if (file != null) {
      growthsByKey.put(Key.ofFile(file), getGrowth(file));
    }
  }

  /** {@code call} may change the size of the file. */
  public long resizeFile(Path link, KernelCall call) throws IOException {
    recordWrite(link);
    long result = call.executeCall();
    FileStatus file = findRegularFile(link);
    if (file != null) {
      growthsByKey.put(Key.ofFile(file), new Growth(getGrowth(file).durableSize, file.size()));
    }
    return result;
  }

  public void recordSync(Path link) {
    FileStatus file = findRegularFile(link);
    if (file != null) {
      growthsByKey.remove(Key.ofFile(file));
    }
  }

  /** Called for an msync of any part of the file. /proc/PID/maps may show another device. */
  void recordMappingSync(long inodeNumber) {
    growthsByKey.keySet().removeIf(key -> key.inode == inodeNumber);
  }

  public void recordMapping(Path link) {
    FileStatus file = findRegularFile(link);
    if (file != null) {
      mappedKeys.add(Key.ofFile(file));
    }
  }

  void markAllDurable() {
    growthsByKey.clear();
  }

  /** See {@link Disk#renumberInodes}. */
  void renumberInode(long device, long oldNumber, long newNumber) {
    Growth growth = growthsByKey.remove(new Key(device, oldNumber));
    if (growth != null) {
      growthsByKey.put(new Key(device, newNumber), growth);
    }
    if (mappedKeys.remove(new Key(device, oldNumber))) {
      mappedKeys.add(new Key(device, newNumber));
    }
  }

  /** Forgets {@code file}, and logs its unsynced growth and its mapping in {@code contents}. */
  void importFile(DiskFile file, ContentLog contents) throws IOException {
    FileStatus status = file.isRegular ? findRegularFile(file.hostPath) : null;
    if (status == null) {
      return;
    }
    Growth growth = getGrowth(status);
    growthsByKey.remove(Key.ofFile(status));
    contents.logGrowth(file, growth.durableSize, Math.max(growth.durableSize, growth.resizedSize));
    if (mappedKeys.remove(Key.ofFile(status))) {
      contents.recordMapping(file);
    }
  }

  /** Neither size of the result exceeds that of {@code file}, which may have been truncated. */
  private Growth getGrowth(FileStatus file) {
    Growth growth = growthsByKey.getOrDefault(Key.ofFile(file), new Growth(file.size(), 0));
    return new Growth(
        Math.min(growth.durableSize, file.size()), Math.min(growth.resizedSize, file.size()));
  }

  /** Also returns null if the descriptor is not open. */
  private static @Nullable FileStatus findRegularFile(Path link) {
    return FileStatus.findStatus(link).filter(FileStatus::isRegular).orElse(null);
  }
}
