package isofarm.sandbox.snapshot;

import isofarm.sandbox.error.SnapshotException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The order in which a tmpfs lists a directory: by the age of the names, in a direction that
 * depends on the kernel.
 */
final class DirectoryOrder {
  private final boolean listsNewestFirst;

  /** {@code olderFile} and {@code newerFile} are in one directory. */
  DirectoryOrder(Path olderFile, Path newerFile) throws IOException {
    List<Path> names = readDirectory(Objects.requireNonNull(olderFile.getParent()));
    listsNewestFirst =
        names.indexOf(newerFile.getFileName()) < names.indexOf(olderFile.getFileName());
  }

  private static List<Path> readDirectory(Path directory) throws IOException {
    List<Path> names = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      entries.forEach(entry -> names.add(entry.getFileName()));
    }
    return names;
  }

  /** Returns the names in {@code directory}, the oldest first. */
  List<Path> listNames(Path directory) throws IOException {
    List<Path> names = readDirectory(directory);
    if (listsNewestFirst) {
      Collections.reverse(names);
    }
    return names;
  }

  /**
   * Renames as few entries as possible, and returns their names. {@code directory} has exactly
   * {@code expectedNames}.
   */
  Set<Path> restoreOrder(Path directory, List<Path> expectedNames) throws IOException {
    int keptCount = 0;
    for (Path name : listNames(directory)) {
      keptCount +=
          keptCount < expectedNames.size() && name.equals(expectedNames.get(keptCount)) ? 1 : 0;
    }
    List<Path> movedNames = expectedNames.subList(keptCount, expectedNames.size());
    Path temporaryPath = directory.resolve(".isofarm-order");
    for (Path name : movedNames) {
      Files.move(Files.move(directory.resolve(name), temporaryPath), directory.resolve(name));
    }
    if (!movedNames.isEmpty() && !listNames(directory).equals(expectedNames)) {
      throw new SnapshotException("renames do not restore the order of a directory on this kernel");
    }
    return Set.copyOf(movedNames);
  }
}
