package isofarm.replication.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Fsyncs a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Fsyncs {@code directory} and everything below it. */
  public static void syncTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    }
  }

  /** Creates {@code directory} and its missing parents. */
  public static Path createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(parent);
    }
    return directory;
  }

  /** Renames the already fsynced {@code source}, replacing {@code target}. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Creates the empty {@code file} unless it exists. */
  public static void createMarker(Path file) throws IOException {
    if (!Files.exists(file)) {
      Files.createFile(file);
      syncPath(getParent(file));
    }
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
