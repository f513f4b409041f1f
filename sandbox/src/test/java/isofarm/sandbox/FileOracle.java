package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * What one file may contain after a power loss, byte by byte. It shares no rule with the disk
 * model, and knows no journal. Bytes are zero or lowercase letters.
 */
final class FileOracle {
  static final int MAX_SIZE = 1 << 17;

  /** The names that the file has had since its name was last synced, the current one last. */
  final List<String> names = new ArrayList<>();

  int size;
  private final byte[] content = new byte[MAX_SIZE];

  /** For each byte, one bit for each value that it has had since its last sync. */
  private final int[] allowedValues = new int[MAX_SIZE];

  private final BitSet requiredBytes = new BitSet();
  private final BitSet dirtyBytes = new BitSet();

  /** The bytes that were dirty at a failed sync, and have not been written since. */
  private final BitSet discardedBytes = new BitSet();

  private int maxSize;
  private boolean hasDurableName;

  FileOracle() {
    Arrays.fill(allowedValues, getBit((byte) 0));
  }

  private static int getBit(byte value) {
    return 1 << (value & 31);
  }

  void writeBytes(int start, int end, char value) {
    size = Math.max(size, end);
    maxSize = Math.max(maxSize, size);
    for (int index = start; index < end; index++) {
      content[index] = (byte) value;
      allowedValues[index] |= getBit(content[index]);
    }
    dirtyBytes.set(start, end);
    discardedBytes.clear(start, end);
  }

  void setSize(int newSize) {
    writeBytes(Math.min(newSize, size), size, '\0');
    requiredBytes.clear(newSize, MAX_SIZE);
    size = newSize;
    maxSize = Math.max(maxSize, size);
  }

  void syncRange(int start, int end) {
    for (int index = start; index < Math.min(end, size); index++) {
      if (!discardedBytes.get(index)) {
        allowedValues[index] = getBit(content[index]);
        requiredBytes.set(index);
        dirtyBytes.clear(index);
      }
    }
  }

  void syncData() {
    syncRange(0, size);
    maxSize = size;
  }

  void syncName() {
    if (!names.isEmpty()) {
      names.subList(0, names.size() - 1).clear();
      hasDurableName = true;
    }
  }

  void failSync() {
    discardedBytes.or(dirtyBytes);
  }

  /** Checks this oracle against the {@code directory} of a run without a fault. */
  void checkCurrentContent(Path directory) {
    if (!names.isEmpty()) {
      assertThat(directory.resolve(names.get(names.size() - 1)))
          .hasBinaryContent(Arrays.copyOf(content, size));
    }
  }

  void checkDurableContent(Path directory) throws IOException {
    List<Path> paths = names.stream().map(directory::resolve).filter(Files::exists).toList();
    assertThat(paths)
        .as("the file with the names " + names)
        .hasSizeBetween(hasDurableName ? 1 : 0, 1);
    for (Path path : paths) {
      byte[] bytes = Files.readAllBytes(path);
      assertThat(bytes.length)
          .as("the size of " + names)
          .isBetween(requiredBytes.length(), maxSize);
      for (int index = 0; index < bytes.length; index++) {
        if ((allowedValues[index] & getBit(bytes[index])) == 0) {
          throw new AssertionError("byte %s of %s is %s".formatted(index, names, bytes[index]));
        }
      }
    }
  }
}
